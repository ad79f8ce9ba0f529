package bgp

import "bytes"

// EqualExceptReflection reports whether two results of Attributes.Append differ at most in the attributes of
// route reflection, ORIGINATOR_ID and CLUSTER_LIST.
func EqualExceptReflection(first, second []byte) bool {
	firstHead, firstTail := cutReflectionAttributes(first)
	secondHead, secondTail := cutReflectionAttributes(second)
	return bytes.Equal(firstHead, secondHead) && bytes.Equal(firstTail, secondTail)
}

// cutReflectionAttributes returns the parts of a canonical block before and after the position of ORIGINATOR_ID and CLUSTER_LIST.
func cutReflectionAttributes(block []byte) (head, tail []byte) {
	start := 0
	for offset := 0; offset < len(block); {
		attributeType := AttributeType(block[offset+1])
		if attributeType > AttributeClusterList {
			return block[:start], block[offset:]
		}
		_, size := findAttributeValue(block[offset:])
		if offset += size; attributeType < AttributeOriginatorID {
			start = offset
		}
	}
	return block[:start], nil
}
