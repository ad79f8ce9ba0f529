package fabric

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

func newChassis() config.Chassis {
	address := testutil.AllocateAddress()
	return config.Chassis{CardCount: 2, Fabric: netip.AddrPortFrom(address, 17200)}
}

func newCredentials(t *testing.T) Credentials {
	t.Helper()
	credentials, err := GenerateCredentials()
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// writeSenderName is a Handler that answers with the name of the dialing member.
func writeSenderName(connection net.Conn, from Member) {
	defer connection.Close()
	_, _ = io.WriteString(connection, from.String()) // The reader reports a failure.
}

func listen(t *testing.T, chassis config.Chassis, self Member, credentials Credentials) *Endpoint {
	t.Helper()
	endpoint, err := Listen(chassis, self, credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { endpoint.Close() })
	endpoint.Handle(ServiceRelay, writeSenderName)
	return endpoint
}

// listenWithTLS is what Listen does for an address outside loopback.
func listenWithTLS(t *testing.T, chassis config.Chassis, self Member, credentials Credentials) *Endpoint {
	t.Helper()
	endpoint, err := openEndpoint(chassis, self, credentials, true)
	if err != nil {
		t.Fatal(err)
	}
	endpoint.Handle(ServiceRelay, writeSenderName)
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

func expectConnection[T net.Conn](t *testing.T, from *Endpoint, to Member) {
	t.Helper()
	connection, err := from.Dial(t.Context(), to, ServiceRelay)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, matches := connection.(T); !matches {
		t.Errorf("connection is a %T, expected %T", connection, *new(T))
	}
	if reply, err := io.ReadAll(connection); err != nil || string(reply) != from.Self().String() {
		t.Errorf("reply is %q with error %v, expected %q", reply, err, from.Self())
	}
}

func TestLoopbackConnectionIsBareTCP(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	listen(t, chassis, 0, credentials)
	expectConnection[*net.TCPConn](t, listen(t, chassis, CardMember(1), credentials), 0)
}

func TestTLSTrustsOnlyTheRoutersCertificate(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	dialer := listenWithTLS(t, chassis, 0, credentials)
	listenWithTLS(t, chassis, 1, credentials)
	expectConnection[encryptedConn](t, dialer, 1)

	foreign := newCredentials(t)
	foreign.Token = credentials.Token
	listenWithTLS(t, chassis, 2, foreign)
	_, err := dialer.Dial(t.Context(), 2, ServiceRelay)
	if _, rejected := errors.AsType[*tls.CertificateVerificationError](err); !rejected {
		t.Errorf("dial to a foreign certificate returned %v", err)
	}
}

func TestRefusalNamesItsReason(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	chassis.FabricPaths = []config.FabricPath{{From: "processor-0", To: "card-1", Via: GetListenAddress(chassis, 1)}}
	dialer := listen(t, chassis, 0, credentials)
	listen(t, chassis, 1, credentials)
	listen(t, chassis, 2, newCredentials(t))
	for _, test := range []struct {
		to       Member
		service  Service
		expected string
	}{
		{1, ServiceConfig, `service "config" is not available on processor-1`},
		{2, ServiceRelay, "the token does not match"},
		{3, ServiceRelay, "a connection for card-1 reached processor-1"},
	} {
		if _, err := dialer.Dial(t.Context(), test.to, test.service); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("dial to %s returned %v, expected %q", test.to, err, test.expected)
		}
	}
}

// connectWithVersions performs a handshake from member from to listener, and returns the dialing endpoint.
func connectWithVersions(listener *Endpoint, from Member, versions Versions) (*Endpoint, error) {
	dialer := &Endpoint{self: from, token: listener.token, addresses: listener.addresses, versions: versions}
	client, server := net.Pipe()
	defer client.Close()
	go listener.serveConnection(server)
	err := dialer.exchangeHello(client, listener.self, ServiceRelay)
	_, _ = io.ReadAll(client) // The listener closes the connection after its side of the handshake.
	return dialer, err
}

func newUnconnectedEndpoint(versions Versions) *Endpoint {
	return &Endpoint{versions: versions, addresses: make([]netip.AddrPort, 3), handlers: map[Service]Handler{ServiceRelay: writeSenderName}}
}

func TestVersionMismatchIsReported(t *testing.T) {
	listener := newUnconnectedEndpoint(Versions{4, 5})
	for _, versions := range []Versions{{6, 7}, {2, 3}, {Newest: 3}, {Newest: 6}} {
		_, err := connectWithVersions(listener, 1, versions)
		if mismatch, matches := errors.AsType[*VersionError](err); !matches || mismatch.Remote != listener.versions {
			t.Errorf("hello of the versions %s returned %v", versions, err)
		}
	}
}

func TestCommonVersionFollowsTheLatestHandshakeOfEachMember(t *testing.T) {
	listener := newUnconnectedEndpoint(Versions{4, 5})
	for _, step := range []struct {
		from               Member
		versions           Versions
		negotiated, common int
	}{
		{1, Versions{4, 5}, 5, 4}, // Member 2 is unknown.
		{2, Versions{3, 4}, 4, 4},
		{2, Versions{5, 6}, 5, 5},
		{1, Versions{4, 4}, 4, 4},
	} {
		dialer, err := connectWithVersions(listener, step.from, step.versions)
		negotiated, common := int(dialer.negotiatedVersions[0].Load()), listener.GetCommonVersion()
		if err != nil || negotiated != step.negotiated || common != step.common {
			t.Errorf("step %+v gives the version %d, the common version %d and the error %v", step, negotiated, common, err)
		}
	}
}

func TestDialToUnresponsiveProcessEndsWithContext(t *testing.T) {
	chassis := newChassis()
	listener, err := net.Listen("tcp", GetListenAddress(chassis, 1).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := listen(t, chassis, 0, newCredentials(t)).Dial(ctx, 1, ServiceRelay); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial returned %v, expected context.DeadlineExceeded", err)
	}
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	if err := WriteJSONFrame(&seed, frameHello, hello{offer: offer(GetOwnVersions()), From: 3, Service: ServiceRelay}); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	endpoint := &Endpoint{addresses: make([]netip.AddrPort, 4), handlers: map[Service]Handler{ServiceRelay: writeSenderName}}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, request, err := endpoint.readHello(bytes.NewReader(data)); err == nil && (request.From == 0 || request.From > 3) {
			t.Errorf("accepted a hello from %s", request.From)
		}
	})
}

func TestListenerWithoutTheTokenLearnsNothingAndIsRejected(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	listener, err := net.Listen("tcp", GetListenAddress(chassis, 1).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	received := make(chan []byte, 1)
	go func() {
		defer close(received)
		reply := helloReply{offer: offer(GetOwnVersions())}
		if connection, err := listener.Accept(); err == nil && WriteJSONFrame(connection, frameHelloReply, reply) == nil {
			defer connection.Close()
			content, _ := io.ReadAll(connection) // The content up to an error is what counts.
			received <- content
		}
	}()
	connection, err := listen(t, chassis, 0, credentials).Dial(t.Context(), 1, ServiceRelay)
	if err == nil {
		connection.Close()
		t.Error("dial accepted a listener that gave no proof")
	}
	if content := <-received; len(content) == 0 || bytes.Contains(content, []byte(credentials.Token)) {
		t.Errorf("the listener received %q, expected a hello without the token", content)
	}
}

func TestDialerWithoutTheTokenReachesNoHandler(t *testing.T) {
	endpoint := listen(t, newChassis(), 0, newCredentials(t))
	request := hello{offer: offer(GetOwnVersions()), From: 1, Service: ServiceRelay, Nonce: "nonce"}
	for name, getProof := range map[string]func(helloReply) []byte{
		"another token":        func(reply helloReply) []byte { return request.computeProof("other", request.From, reply) },
		"the listener's proof": func(reply helloReply) []byte { return reply.Proof },
		"an earlier proof": func(reply helloReply) []byte {
			reply.Nonce = "earlier"
			return request.computeProof(endpoint.token, request.From, reply)
		},
	} {
		client, server := net.Pipe()
		go endpoint.serveConnection(server)
		var reply helloReply
		err := errors.Join(WriteJSONFrame(client, frameHello, request), ReadJSONFrame(client, frameHelloReply, &reply), WriteFrame(client, frameProof, getProof(reply)))
		if answer, _ := io.ReadAll(client); err != nil || len(answer) > 0 {
			t.Errorf("%s got the answer %q with error %v, expected a close", name, answer, err)
		}
	}
}
