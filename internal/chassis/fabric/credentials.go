package fabric

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"nsfr/internal/platform/atomicfile"
)

// The files that hold Credentials in a state directory.
const (
	TokenFileName       = "token"
	CertificateFileName = "certificate.pem"
	KeyFileName         = "key.pem"
)

// ServerName is the DNS name in every router's certificate. Clients trust only
// the certificate of their own router, so the name need not be unique.
const ServerName = "nsfr"

// Credentials are the secrets that the processes and clients of a router share.
type Credentials struct {
	// Token authenticates API clients, and both ends of a fabric connection.
	Token string
	// CertificatePEM is self-signed and authenticates the side that listens.
	CertificatePEM []byte
	KeyPEM         []byte
}

// String hides the secrets from logs.
func (Credentials) String() string { return "[redacted]" }

// GenerateCredentials returns a new random token and certificate.
func GenerateCredentials() (Credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Credentials{}, fmt.Errorf("generate key: %w", err)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: ServerName},
		DNSNames:  []string{ServerName},
		NotBefore: time.Unix(0, 0),
		// RFC 5280 section 4.1.2.5: no well-defined expiration date.
		NotAfter:    time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return Credentials{}, fmt.Errorf("create certificate: %w", err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return Credentials{}, fmt.Errorf("encode key: %w", err)
	}
	return Credentials{
		Token:          rand.Text(),
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

// LoadCredentials reads and validates the credentials in directory. If a file
// is absent, the error matches fs.ErrNotExist.
func LoadCredentials(directory string) (Credentials, error) {
	var contents [3][]byte
	for index, name := range []string{TokenFileName, CertificateFileName, KeyFileName} {
		var err error
		if contents[index], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return Credentials{}, fmt.Errorf("load credentials: %w", err)
		}
	}
	credentials := Credentials{Token: strings.TrimSpace(string(contents[0])), CertificatePEM: contents[1], KeyPEM: contents[2]}
	if credentials.Token == "" {
		return Credentials{}, fmt.Errorf("load credentials: %s is empty", filepath.Join(directory, TokenFileName))
	}
	if _, err := credentials.NewServerTLSConfig(); err != nil {
		return Credentials{}, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

// Save writes the credentials to directory, readable only by their owner. The
// token is written last, so an interrupted first Save loads as absent.
func (c Credentials) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(directory, KeyFileName), c.KeyPEM); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(directory, CertificateFileName), c.CertificatePEM); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, TokenFileName), []byte(c.Token+"\n"))
}

// NewServerTLSConfig returns a TLS config that presents the router's certificate.
func (c Credentials) NewServerTLSConfig() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair(c.CertificatePEM, c.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse %s and %s: %w", CertificateFileName, KeyFileName, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13}, nil
}

// NewClientTLSConfig returns a TLS config that trusts only the router's certificate.
func (c Credentials) NewClientTLSConfig() (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(c.CertificatePEM) {
		return nil, fmt.Errorf("%s contains no certificate", CertificateFileName)
	}
	return &tls.Config{RootCAs: roots, ServerName: ServerName, MinVersion: tls.VersionTLS13}, nil
}
