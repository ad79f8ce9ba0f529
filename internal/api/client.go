package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path/filepath"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/statefile"
	"nsfr/internal/platform/tcp"
)

// responseTimeout bounds a request whose context has no earlier deadline. For
// a dump it bounds only the wait for the first byte.
const responseTimeout = time.Minute

// machineSilenceTimeout concerns the kernel of a machine, which also answers for a slow or paused process.
const machineSilenceTimeout = 4 * time.Second

// Client calls the API of one router. It is safe for concurrent use. Requests
// that name no process go to the active processor. It sends the token only over
// TLS, to a listener that has the router's private key.
type Client struct {
	chassis   config.Chassis
	token     string
	transport *http.Transport
	// uploadTransport, unless nil, carries the PUT requests, whose receiver may stop reading while its disk is slow.
	uploadTransport *http.Transport
	// gatewayHost is set in a remote client, and stateDirectory in a result of OpenClient.
	gatewayHost, stateDirectory string
	// readTimeout is 0 unless SetReadTimeout was called.
	readTimeout time.Duration
}

// NewClient returns a client of the router with the given chassis settings.
func NewClient(chassis config.Chassis, credentials fabric.Credentials) (*Client, error) {
	tlsConfig, err := credentials.NewClientTLSConfig()
	if err != nil {
		return nil, err
	}
	client := &Client{chassis: chassis, token: credentials.Token, transport: newTransport(tlsConfig)}
	if chassis.HasMachines() {
		client.transport.DialContext, client.uploadTransport = dialMachine, newTransport(tlsConfig)
		client.uploadTransport.DisableKeepAlives = true
	}
	return client, nil
}

func (c *Client) selectTransport(request *http.Request) *http.Transport {
	if request.Method == http.MethodPut && c.uploadTransport != nil {
		return c.uploadTransport
	}
	return c.transport
}

// dialMachine returns a connection that fails if the machine at address loses power, which closes none.
func dialMachine(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: machineSilenceTimeout}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := tcp.SetSilenceTimeout(connection, machineSilenceTimeout); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: responseTimeout,
		ResponseHeaderTimeout: responseTimeout, IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
	}
}

// OpenClient returns a client of the router that owns stateDirectory. If a file there
// is damaged, which not even the supervisor can replace, it reads a processor's copy.
func OpenClient(stateDirectory string) (*Client, error) {
	client, err := readClientFiles(stateDirectory)
	for slot := 0; slot < fabric.ProcessorCount && statefile.IsDamage(err); slot++ {
		if client, err := readClientFiles(filepath.Join(stateDirectory, fabric.ProcessorMember(slot).String())); err == nil {
			client.stateDirectory = stateDirectory
			return client, nil
		}
	}
	if err == nil {
		client.stateDirectory = stateDirectory
	}
	return client, err
}

func readClientFiles(stateDirectory string) (*Client, error) {
	chassis, err := config.LoadChassis(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no router has started with the state directory %s (%w)", stateDirectory, err)
	} else if err != nil {
		return nil, err
	}
	credentials, err := fabric.LoadCredentials(stateDirectory)
	if err != nil {
		return nil, err
	}
	return NewClient(chassis, credentials)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
}

// CardCount returns the number of line cards of the router.
func (c *Client) CardCount() int {
	return c.chassis.CardCount
}

func (c *Client) getBaseURL(member fabric.Member) string {
	address := GetAddress(c.chassis, member)
	if address.Addr().IsUnspecified() { // A wildcard listener accepts both families.
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	base := url.URL{Scheme: "https", Host: address.String()}
	return base.String()
}

// Open sends a GET request for path, such as "/metrics", to one process, and
// returns the response body.
func (c *Client) Open(ctx context.Context, member fabric.Member, path string) (io.ReadCloser, error) {
	return c.send(ctx, member, path, nil)
}

func (c *Client) send(ctx context.Context, member fabric.Member, path string, body any) (io.ReadCloser, error) {
	if c.isRemote() {
		return c.sendToGateway(ctx, ProcessPathPrefix+member.String()+path, body)
	}
	return c.sendRequest(ctx, member.String(), c.getBaseURL(member)+path, body)
}

// sendRequest uses GET if body is nil, PUT for an io.Reader, and POST otherwise. Errors call the server peer.
func (c *Client) sendRequest(ctx context.Context, peer, address string, body any) (io.ReadCloser, error) {
	method, payload := http.MethodGet, io.Reader(nil)
	if content, isStream := body.(io.Reader); isStream {
		method, payload = http.MethodPut, content
	} else if body != nil {
		encoded, err := json.Marshal(body)
		if err != nil {
			return nil, convertError(err, ErrInvalid)
		}
		method, payload = http.MethodPost, bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, method, address, payload)
	if err != nil {
		return nil, convertError(err, ErrInvalid)
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", contentTypeJSON)
	if ctx.Value(currentEpochKey{}) != nil {
		request.Header.Set(currentEpochHeader, "true")
	}
	if body != nil {
		request.Header.Set(userHeader, getOwnUserName())
	}
	response, err := c.roundTrip(request)
	if _, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain {
		return nil, fmt.Errorf("%s answers without TLS, so it is another program or release 0.3.0, which needs its own nsfr command: %w",
			peer, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s does not answer: %w", peer, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	failure := &Error{status: response.StatusCode}
	if json.NewDecoder(response.Body).Decode(failure) != nil || failure.Code == "" {
		return nil, fmt.Errorf("%s answered %q without an error code", peer, response.Status)
	}
	return nil, failure
}

// sendToActive sends the request again if the processor that it found has lost
// its role meanwhile, in which case nothing was applied.
func (c *Client) sendToActive(ctx context.Context, path string, body any) (io.ReadCloser, error) {
	const maximumAttemptCount = 3
	if c.isRemote() && body == nil { // The gateway does the same.
		return c.sendToGateway(ctx, path, nil)
	}
	for attempt := 1; ; attempt++ {
		active, err := c.FindActive(ctx)
		if err != nil {
			return nil, err
		}
		response, err := c.send(ctx, fabric.ProcessorMember(active.Slot), path, body)
		if !errors.Is(err, ErrNotActive) || attempt == maximumAttemptCount {
			return response, err
		}
	}
}

// decodeResponse takes the results of send.
func decodeResponse[Result any](response io.ReadCloser, err error) (Result, error) {
	var result Result
	if err != nil {
		return result, err
	}
	defer response.Close()
	text, err := io.ReadAll(response)
	if err == nil {
		err = json.Unmarshal(text, &result)
	}
	return result, err
}
