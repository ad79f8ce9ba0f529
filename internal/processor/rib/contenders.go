package rib

import (
	"math"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/column"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// pathMatrix holds the cells of a batch of prefixes, with one row for each
// prefix and one column for each neighbor, and reduces each row to the paths
// that can be its best or backup path.
//
// It compares scores: a preference in the high half, and the later steps of the
// decision process in the low half. A class bounds a path's score from both
// sides. A path is dropped if its upper bound is below the lower bounds of two
// paths through different links (topology.getLink).
type pathMatrix struct {
	ids     []uint32
	reader  column.Reader
	rows    []pathRow
	columns []matrixColumn
	// classFlags is the union of the flags of all columns.
	classFlags pathclass.Flags
	// cells is in column-major order.
	cells []uint32
	// differences is 0 for a row that equals the previous one. Adjacent prefixes
	// often have the same attributes from every neighbor.
	differences []uint32
	// distinctRows lists the other rows. Only they get a pathRow and a threshold.
	distinctRows []uint32
	// thresholds holds each row's highest lower bound among the links other than topLink.
	thresholds []uint64
	// occupiedRows backs matrixColumn.occupiedRows.
	occupiedRows []uint32
	passingRows  []uint32
	setIDs       []uint32
	contenders   []contender
}

type matrixColumn struct {
	view *adjRIBInView
	// staleRows and expiringRows are those for which hasStaleMark and isAboutToExpire are true.
	staleRows, expiringRows bitset.Set
	// occupiedRows lists the rows with a path, unless isDense is set.
	occupiedRows []uint32
	isDense      bool
	// isLate is set for the neighbor of a LateInput. The decision may omit its paths, so they eliminate no other.
	isLate bool
}

type pathRow struct {
	// topScore is the highest lower bound, and topLink the link of its path.
	topScore uint64
	// head links the contenders that reach the threshold, by index plus 1.
	head    int32
	topLink route.PortID
	hasPath bool
	// hasForeignTie is set if a path of any neighbor may eliminate a contender by its MED, or share its traffic.
	hasForeignTie bool
}

type contender struct {
	class       pathclass.Class
	maxScore    uint64
	cell        uint32
	next        int32
	row, column uint16
}

// scoreBounds holds the low halves of the bounds of one column's scores.
type scoreBounds struct {
	lower, upper uint32
	// uncertainFlags are the flags that reduce lower to 0.
	uncertainFlags pathclass.Flags
}

func makeScore(preference, tieBreak uint32) uint64 {
	return uint64(preference)<<32 | uint64(tieBreak)
}

func (b scoreBounds) getMinScore(class pathclass.Class) uint64 {
	if class.Flags.Has(b.uncertainFlags) {
		return makeScore(class.Preference, 0)
	}
	return makeScore(class.Preference, b.lower)
}

func (m *pathMatrix) getScoreBounds(topology *topology, view *adjRIBInView) scoreBounds {
	bounds := scoreBounds{uncertainFlags: pathclass.IsInexact}
	bounds.lower, bounds.upper = view.regularKey.GetTieBreakBounds()
	mayShareAS := topology.sharesAS[view.neighbor.source] || m.classFlags.Has(pathclass.HasForeignAS)
	if mayShareAS && topology.settings.MaximumPaths > 1 && !view.regularKey.IsInternal {
		bounds.upper = math.MaxUint32 // A path that loses the later steps may still share the traffic of their winner.
	}
	switch {
	case !m.classFlags.Has(pathclass.HasMED):
	case topology.settings.AlwaysCompareMED:
		bounds.uncertainFlags |= pathclass.HasMED
	case mayShareAS:
		// A path that loses the later steps may still eliminate their winner by its MED.
		bounds.uncertainFlags, bounds.upper = bounds.uncertainFlags|pathclass.HasMED, math.MaxUint32
	}
	return bounds
}

// reset starts a matrix without columns. ids is in ascending order.
func (m *pathMatrix) reset(ids []uint32, maxColumnCount int) {
	rowCount := len(ids)
	m.ids, m.classFlags = ids, 0
	m.columns, m.contenders, m.occupiedRows = m.columns[:0], m.contenders[:0], m.occupiedRows[:0]
	m.rows, m.differences = hotloop.Resize(m.rows, rowCount), hotloop.Resize(m.differences, rowCount)
	m.thresholds, m.passingRows = hotloop.Resize(m.thresholds, rowCount), hotloop.Resize(m.passingRows, rowCount)
	m.cells = hotloop.Resize(m.cells, rowCount*maxColumnCount)
	m.reader.Reset(ids)
	clear(m.rows)
	clear(m.differences)
}

func (m *pathMatrix) getCells(columnIndex int) []uint32 {
	return m.cells[columnIndex*len(m.ids):][:len(m.ids)]
}

// addColumn copies the cells of one neighbor. The caller holds in.mutex.
func (m *pathMatrix) addColumn(in *adjRIBIn, view *adjRIBInView) {
	added, cells := matrixColumn{view: view, isDense: in.paths.IsDense()}, m.getCells(len(m.columns))
	added.isLate = slices.ContainsFunc(in.table.lateInputs, func(late *LateInput) bool { return late.neighbor == in.neighbor })
	if added.isDense {
		m.reader.ReadDense(&in.paths, cells)
		addDifferences(m.differences, cells)
	} else {
		start := len(m.occupiedRows)
		m.occupiedRows = append(m.occupiedRows, m.reader.ReadSparse(&in.paths, cells)...)
		added.occupiedRows = m.occupiedRows[start:]
		for _, rowIndex := range added.occupiedRows {
			previousIndex := max(rowIndex, 1) - 1
			addDifferences(m.differences[previousIndex:], cells[previousIndex:min(int(rowIndex)+2, len(cells))])
		}
	}
	// Equal cells do not imply an equal stale mark or an equal overflow class.
	if in.publishesMarks || in.isExpiryImminent || view.hasOverflowClass() {
		for rowIndex, id := range m.ids {
			m.differences[rowIndex] = 1
			if in.hasStaleMark(id) {
				added.staleRows.Add(uint32(rowIndex))
			}
			if in.isAboutToExpire(id) {
				added.expiringRows.Add(uint32(rowIndex))
			}
		}
	}
	m.columns, m.classFlags = append(m.columns, added), m.classFlags|view.classFlags
}

// addDifferences marks each of cells, after the first, that differs from the previous one.
func addDifferences(differences, cells []uint32) {
	differences, previous := differences[:len(cells)], cells[0]
	for index, cell := range cells {
		differences[index] |= cell ^ previous
		previous = cell
	}
}

func (m *pathMatrix) equalsPreviousRow(rowIndex int) bool {
	return rowIndex > 0 && m.differences[rowIndex] == 0
}

// getFilterThreshold returns the lowest score that can affect a distinct row.
func (m *pathMatrix) getFilterThreshold(rowIndex int) uint64 {
	if m.rows[rowIndex].hasForeignTie {
		return m.thresholds[rowIndex] &^ math.MaxUint32
	}
	return m.thresholds[rowIndex]
}

// findContenders fills m.rows.
func (m *pathMatrix) findContenders(topology *topology, evaluator *pathEvaluator) {
	m.distinctRows = m.distinctRows[:0]
	for rowIndex := range m.rows {
		m.thresholds[rowIndex] = math.MaxUint64
		if !m.equalsPreviousRow(rowIndex) {
			m.distinctRows, m.thresholds[rowIndex] = append(m.distinctRows, uint32(rowIndex)), 0
		}
	}
	for columnIndex := range m.columns {
		view, isLate, cells := m.columns[columnIndex].view, m.columns[columnIndex].isLate, m.getCells(columnIndex)
		bounds := m.getScoreBounds(topology, view)
		rowIndexes := m.filterColumn(&m.columns[columnIndex], cells, bounds.upper)
		if view.classFlags.Has(pathclass.HasOriginator | pathclass.HasSetPort) {
			m.prefetchDetails(view, cells, rowIndexes)
		}
		for _, rowIndex := range rowIndexes {
			m.rows[rowIndex].hasPath = true
			if class := evaluator.getExactClass(view, m.ids[rowIndex], cells[rowIndex]); topology.isPathReachable(view, class.Port) {
				m.contenders = append(m.contenders, contender{
					class: class, maxScore: makeScore(class.Preference, bounds.upper),
					cell: cells[rowIndex], row: uint16(rowIndex), column: uint16(columnIndex),
				})
				if !isLate {
					m.raiseThreshold(rowIndex, bounds.getMinScore(class), topology.getLink(class.Port))
				}
			}
		}
	}
	m.linkContenders(topology.settings.MaximumPaths > 1)
}

func (m *pathMatrix) prefetchDetails(view *adjRIBInView, cells, rowIndexes []uint32) {
	m.setIDs = hotloop.Resize(m.setIDs, len(rowIndexes))
	for index, rowIndex := range rowIndexes {
		m.setIDs[index] = pathclass.GetSetID(cells[rowIndex])
	}
	view.details.Prefetch(m.setIDs)
}

// filterColumn returns the rows in which the column's path reaches the
// threshold. Its loop has no branch that depends on a cell.
func (m *pathMatrix) filterColumn(filtered *matrixColumn, cells []uint32, upperBound uint32) []uint32 {
	rowIndexes := filtered.occupiedRows
	if filtered.isDense {
		rowIndexes = m.distinctRows
	}
	passingRows, thresholds, classes, count := m.passingRows, m.thresholds[:len(cells)], filtered.view.classes, 0
	for _, rowIndex := range rowIndexes {
		cell := cells[rowIndex]
		passingRows[count] = rowIndex
		maxScore := makeScore(classes[pathclass.GetIndex(cell)].Preference, upperBound)
		count += hotloop.CountTrue(maxScore >= thresholds[rowIndex]) & hotloop.CountTrue(cell != 0)
	}
	return passingRows[:count]
}

func (m *pathMatrix) raiseThreshold(rowIndex uint32, minScore uint64, link route.PortID) {
	row := &m.rows[rowIndex]
	if link != row.topLink {
		m.thresholds[rowIndex] = max(m.thresholds[rowIndex], min(row.topScore, minScore))
	}
	if minScore > row.topScore {
		row.topScore, row.topLink = minScore, link
	}
}

func (m *pathMatrix) linkContenders(hasMultipath bool) {
	count := 0
	for _, path := range m.contenders {
		m.contenders[count] = path
		count += hotloop.CountTrue(path.maxScore >= m.thresholds[path.row])
	}
	for index := range count {
		path := &m.contenders[index]
		row := &m.rows[path.row]
		path.next, row.head = row.head, int32(index+1)
		if path.class.Flags.Has(pathclass.HasForeignAS) && (hasMultipath || path.class.Flags.Has(pathclass.HasMED)) {
			row.hasForeignTie = true
		}
	}
}
