package fabric

import (
	"encoding/pem"
	"fmt"
	"slices"

	"nsfr/internal/platform/yamlfile"
)

// The types of the PEM blocks in a credentials file.
const certificateBlockType, keyBlockType, tokenBlockType = "CERTIFICATE", "PRIVATE KEY", "NSFR TOKEN"

// EncodeFile returns c as one file, which an operator copies to each machine of a router.
func (c Credentials) EncodeFile() []byte {
	return slices.Concat(c.CertificatePEM, c.KeyPEM, pem.EncodeToMemory(&pem.Block{Type: tokenBlockType, Bytes: []byte(c.Token)}))
}

// ReadCredentialsFile is the inverse of EncodeFile. If the file is absent, the error matches fs.ErrNotExist.
func ReadCredentialsFile(path string) (Credentials, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return Credentials{}, err
	}
	blocks := map[string]*pem.Block{}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if blocks[block.Type] != nil {
			return Credentials{}, fmt.Errorf("%s has more than one %s block", path, block.Type)
		}
		blocks[block.Type] = block
	}
	for _, blockType := range []string{certificateBlockType, keyBlockType, tokenBlockType} {
		if blocks[blockType] == nil || len(blocks[blockType].Bytes) == 0 {
			return Credentials{}, fmt.Errorf("%s has no %s block: expected a file that `nsfr credentials` has written", path, blockType)
		}
	}
	credentials := Credentials{
		Token:          string(blocks[tokenBlockType].Bytes),
		CertificatePEM: pem.EncodeToMemory(blocks[certificateBlockType]), KeyPEM: pem.EncodeToMemory(blocks[keyBlockType]),
	}
	if _, err := credentials.NewServerTLSConfig(); err != nil {
		return Credentials{}, fmt.Errorf("%s: %w", path, err)
	}
	return credentials, nil
}
