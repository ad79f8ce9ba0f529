package redundancy

import "nsfr/internal/chassis/consensus"

// GetVotedRevision returns the revision that the vote of this process names, which may not be
// committed yet. It is 0 while the process learns its vote, because its disk may be old.
func (s *Status) GetVotedRevision() uint64 {
	if s.Role == consensus.RoleLearning.String() {
		return 0
	}
	return s.Members[s.Self].ConfigRevision
}
