package api

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/yamlfile"
)

const (
	// DefaultManagementPort completes a host without a port.
	DefaultManagementPort = 17800
	// ProcessPathPrefix and the name of a process precede the path of a request that the gateway passes to it.
	ProcessPathPrefix = "/processes/"

	fingerprintPrefix = "sha256:"
)

// Remote describes how to reach a router at its management.listen.
type Remote struct {
	// Host is a name or an address, with an optional port.
	Host  string
	Token string
	// The client trusts the certificate with Fingerprint, or else those in CertificatePEM.
	Fingerprint    string
	CertificatePEM []byte
}

// RouterInfo is what a remote client must know of a router.
type RouterInfo struct {
	CardCount int `json:"card_count"`
}

// GetFingerprint identifies the certificate in certificatePEM. It returns "" if there is none.
func GetFingerprint(certificatePEM []byte) string {
	block, _ := pem.Decode(certificatePEM)
	if block == nil {
		return ""
	}
	return formatFingerprint(block.Bytes)
}

func formatFingerprint(certificateDER []byte) string {
	return fmt.Sprintf("%s%x", fingerprintPrefix, sha256.Sum256(certificateDER))
}

// ParseFingerprint returns the canonical form of text, which may also be written as openssl prints it.
func ParseFingerprint(text string) (string, error) {
	digits := strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), fingerprintPrefix), ":", "")
	if digest, err := hex.DecodeString(digits); err != nil || len(digest) != sha256.Size {
		return "", fmt.Errorf("fingerprint %q is not %s and 64 hexadecimal digits, as `nsfr show management` prints it",
			text, fingerprintPrefix)
	}
	return fingerprintPrefix + digits, nil
}

var (
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]*)$`)
	tokenPattern    = regexp.MustCompile(`^[!-~]+$`)
)

// ParseHost returns text with a port.
func ParseHost(text string) (string, error) {
	host, port, err := net.SplitHostPort(text)
	if err != nil {
		host, port = strings.TrimSuffix(strings.TrimPrefix(text, "["), "]"), strconv.Itoa(DefaultManagementPort)
	}
	_, addressError := netip.ParseAddr(host)
	number, portError := strconv.ParseUint(port, 10, 16)
	if addressError != nil && !hostNamePattern.MatchString(host) || portError != nil || number == 0 {
		return "", fmt.Errorf("host %q is not a name or an address with an optional port, such as r17 or 10.200.0.1:17800", text)
	}
	return net.JoinHostPort(host, port), nil
}

// ReadTokenFile returns the token that is the only word in the file at path.
func ReadTokenFile(path string) (string, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(text))
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("%s does not hold a token, which is one word of printable ASCII characters", path)
	}
	return token, nil
}

// ReadCertificateFile returns the content of a file that holds certificates in PEM form.
func ReadCertificateFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil && !x509.NewCertPool().AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no certificate: expected a copy of the router's %s", path, fabric.CertificateFileName)
	}
	return content, err
}

// NewRemoteClient returns a client that sends every request to the gateway of a router, and the token only
// after it has verified the certificate. CardCount and ListMembers need a call of Connect first.
func NewRemoteClient(remote Remote) (*Client, error) {
	host, err := ParseHost(remote.Host)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := remote.newTLSConfig()
	if err != nil {
		return nil, err
	}
	return &Client{gatewayHost: host, token: remote.Token, transport: newTransport(tlsConfig)}, nil
}

func (r Remote) newTLSConfig() (config *tls.Config, err error) {
	if r.Fingerprint == "" && r.CertificatePEM != nil {
		return fabric.Credentials{CertificatePEM: r.CertificatePEM}.NewClientTLSConfig()
	}
	var expected string
	if r.Fingerprint != "" {
		if expected, err = ParseFingerprint(r.Fingerprint); err != nil {
			return nil, err
		}
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: fabric.ServerName,
		InsecureSkipVerify: true, // VerifyConnection replaces the verification of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := formatFingerprint(state.PeerCertificates[0].Raw); actual != expected {
				return &UntrustedError{Actual: actual, Expected: expected}
			}
			return nil
		},
	}, nil
}

// UntrustedError reports a certificate that does not have the expected fingerprint, which may be empty.
type UntrustedError struct {
	Actual, Expected string
}

func (e *UntrustedError) Error() string {
	if e.Expected == "" {
		return "its certificate is not trusted, and has the fingerprint " + e.Actual
	}
	return fmt.Sprintf("its certificate has the fingerprint %s, expected %s", e.Actual, e.Expected)
}

func (c *Client) isRemote() bool { return c.gatewayHost != "" }

// Connect verifies that the router of a remote client answers and accepts the token.
func (c *Client) Connect(ctx context.Context) error {
	info, err := decodeResponse[RouterInfo](c.sendToGateway(ctx, "/v1/router", nil))
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%s is the endpoint of one process, not the router's management.listen", c.gatewayHost)
	}
	c.chassis.CardCount = info.CardCount
	return err
}

func (c *Client) sendToGateway(ctx context.Context, path string, body any) (io.ReadCloser, error) {
	base := url.URL{Scheme: "https", Host: c.gatewayHost}
	return c.sendRequest(ctx, c.gatewayHost, base.String()+path, body)
}

// Forward sends a request that the gateway has authorized to member, and keeps its path. A request that
// can change a processor also keeps its token, so that the processor checks and records it.
func (c *Client) Forward(member fabric.Member, request *http.Request) (*http.Response, error) {
	base, err := url.Parse(c.getBaseURL(member))
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = base.Scheme, base.Host, ""
	if !member.IsProcessor() || request.Method == http.MethodGet {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.selectTransport(request).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s does not answer: %w", member, err)
	}
	return response, nil
}
