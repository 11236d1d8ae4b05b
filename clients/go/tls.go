package quillmark

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Every node's certificate has this name, whatever its address.
const serverName = "node.quillmark.internal"

// LoadTLS loads the certificate with this name, such as "client", from a directory that `quillmark certs` wrote.
//
// If the list "revoked" is there, a client that is given these settings refuses the nodes that it names.
func LoadTLS(directory, name string) (*tls.Config, error) {
	own := filepath.Join(directory, name)
	pair, err := tls.LoadX509KeyPair(own+".crt", own+".key")
	if err != nil {
		return nil, fmt.Errorf("%s.crt and %s.key are not a certificate and its key in PEM: %w", own, name, err)
	}
	roots, err := readAuthorities(filepath.Join(directory, "authority.crt"))
	if err != nil {
		return nil, err
	}
	revoked, err := readRevoked(filepath.Join(directory, "revoked"))
	if err != nil {
		return nil, err
	}
	judge := func(connection tls.ConnectionState) error {
		forms, err := formsOf(connection.PeerCertificates[0])
		for _, form := range forms {
			if sum := sha256.Sum256(form); revoked[string(sum[:])] {
				return errors.New("its certificate is revoked")
			}
		}
		return err
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ServerName: serverName, VerifyConnection: judge}, nil
}

var endThenBegin = regexp.MustCompile(`(\n-----END [A-Z0-9 ]+-----)(-----BEGIN)`)

// tidy removes what editors and `cat` leave before a BEGIN, as a node does. Anything else there comments it out.
func tidy(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\uFEFF", ""), "\n")
	text = "\n" + strings.Join(each(lines, strings.TrimSpace), "\n")
	return endThenBegin.ReplaceAllString(text, "$1\n$2")
}

// readAuthorities takes the certificates one by one, since Go would silently pass over any that is damaged.
func readAuthorities(path string) (*x509.CertPool, error) {
	const begin = "\n-----BEGIN CERTIFICATE-----"
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots, parts := x509.NewCertPool(), strings.Split(tidy(string(text)), begin)[1:]
	if len(parts) == 0 {
		return nil, fmt.Errorf("%s is not a certificate in PEM", path)
	}
	for place, part := range parts {
		if !roots.AppendCertsFromPEM([]byte(begin + part)) {
			return nil, fmt.Errorf("certificate %d of %s is damaged", place+1, path)
		}
	}
	return roots, nil
}

// readRevoked never takes a list that cannot be read for an empty one.
func readRevoked(path string) (map[string]bool, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	revoked := map[string]bool{}
	for _, line := range strings.Split(string(text), "\n") {
		if words := strings.Fields(line); len(words) > 0 {
			sum, err := hex.DecodeString(words[0])
			if err != nil || len(sum) != sha256.Size {
				return nil, fmt.Errorf("a line of %s does not begin with a fingerprint", path)
			}
			revoked[string(sum)] = true
		}
	}
	return revoked, nil
}

// formsOf gives every form that a holder can give a certificate.
// The ECDSA signature (r, n - s) is valid whenever (r, s) is. The parts that are not signed are encoded
// anew, so that another spelling of them changes nothing.
func formsOf(certificate *x509.Certificate) ([][]byte, error) {
	forms := [][]byte{certificate.Raw}
	var signature struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(certificate.Signature, &signature); err != nil {
		return forms, nil // It is not of ECDSA.
	}
	var parts struct {
		Body, Algorithm asn1.RawValue
		Signature       asn1.BitString
	}
	if _, err := asn1.Unmarshal(certificate.Raw, &parts); err != nil {
		return nil, err
	}
	negated := func(curve elliptic.Curve) *big.Int { return new(big.Int).Sub(curve.Params().N, signature.S) }
	for _, s := range []*big.Int{signature.S, negated(elliptic.P256()), negated(elliptic.P384())} {
		signature.S = s
		bits, err := asn1.Marshal(signature)
		if err != nil {
			return nil, err
		}
		parts.Signature = asn1.BitString{Bytes: bits, BitLength: 8 * len(bits)}
		form, err := asn1.Marshal(parts)
		if err != nil {
			return nil, err
		}
		forms = append(forms, form)
	}
	return forms, nil
}
