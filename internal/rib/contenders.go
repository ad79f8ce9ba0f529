package rib

import (
	"nsfr/internal/rib/bitset"
	"nsfr/internal/route"
)

// pathMatrix holds the cells of a batch of prefixes, with one row for each
// prefix and one column for each neighbor, and reduces each row to the paths
// that can be its best or backup path.
type pathMatrix struct {
	ids     []uint32
	rows    []pathRow
	columns []matrixColumn
	// cells is in column-major order.
	cells []uint32
	// differences is 0 for a row that equals the previous one. Adjacent prefixes
	// often have the same attributes from every neighbor.
	differences []uint32
	// distinctRows lists the other rows, and thresholds holds their thresholds.
	distinctRows, thresholds []uint32
	passing                  []uint32
	contenders               []contender
}

type matrixColumn struct {
	view      *adjRIBInView
	staleRows bitset.Set
}

type pathRow struct {
	// threshold is the highest preference among the ports other than topPort.
	// It becomes the prefix's filter.
	threshold     uint32
	topPreference uint32
	// head links the contenders that reach threshold, by index plus 1.
	head         int32
	topPort      route.PortID
	hasPath      bool
	hasIrregular bool
}

type contender struct {
	class       pathClass
	cell        uint32
	next        int32
	row, column uint16
}

// reset starts a matrix without columns. ids is in ascending order.
func (m *pathMatrix) reset(ids []uint32, maxColumnCount int) {
	m.ids, m.columns, m.contenders = ids, m.columns[:0], m.contenders[:0]
	m.rows, m.differences = resize(m.rows, len(ids)), resize(m.differences, len(ids))
	m.cells = resize(m.cells, len(ids)*maxColumnCount)
	clear(m.rows)
	clear(m.differences)
}

func (m *pathMatrix) getCells(columnIndex int) []uint32 {
	return m.cells[columnIndex*len(m.ids):][:len(m.ids)]
}

// addColumn copies the cells of one neighbor. The caller holds in.mutex.
func (m *pathMatrix) addColumn(in *adjRIBIn, view *adjRIBInView) {
	column, cells := matrixColumn{view: view}, m.getCells(len(m.columns))
	in.paths.Gather(m.ids, cells)
	differences, previous := m.differences[:len(cells)], uint32(0)
	for rowIndex, cell := range cells {
		differences[rowIndex] |= cell ^ previous
		previous = cell
	}
	// Equal cells do not imply an equal stale mark or an equal overflow class.
	if in.publishesMarks || view.hasOverflowClass() {
		for rowIndex, id := range m.ids {
			if differences[rowIndex] = 1; in.hasStaleMark(id) {
				column.staleRows.Add(uint32(rowIndex))
			}
		}
	}
	m.columns = append(m.columns, column)
}

func (m *pathMatrix) equalsPreviousRow(rowIndex int) bool {
	return rowIndex > 0 && m.differences[rowIndex] == 0
}

// findContenders fills m.rows.
func (m *pathMatrix) findContenders(topology *topology, evaluator *pathEvaluator) {
	m.distinctRows = m.distinctRows[:0]
	for rowIndex := range m.rows {
		if !m.equalsPreviousRow(rowIndex) {
			m.distinctRows = append(m.distinctRows, uint32(rowIndex))
		}
	}
	m.thresholds, m.passing = resize(m.thresholds, len(m.distinctRows)), resize(m.passing, len(m.distinctRows))
	clear(m.thresholds)
	for columnIndex, column := range m.columns {
		cells := m.getCells(columnIndex)
		for _, position := range m.filterColumn(cells, column.view.classes) {
			rowIndex := m.distinctRows[position]
			row, cell := &m.rows[rowIndex], cells[rowIndex]
			row.hasPath = true
			if class := evaluator.getExactClass(column.view, m.ids[rowIndex], cell); topology.isPortUp(class.port) {
				m.contenders = append(m.contenders, contender{class: class, cell: cell, row: uint16(rowIndex), column: uint16(columnIndex)})
				row.raiseThreshold(class)
				m.thresholds[position] = row.threshold
			}
		}
	}
	m.linkContenders()
}

// filterColumn returns the positions in m.distinctRows of the paths that reach
// their row's threshold. Its loop has no branch that depends on a cell.
func (m *pathMatrix) filterColumn(cells []uint32, classes []pathClass) []uint32 {
	passing, thresholds, count := m.passing, m.thresholds[:len(m.distinctRows)], 0
	for position, rowIndex := range m.distinctRows {
		cell := cells[rowIndex]
		passing[count] = uint32(position)
		count += countTrue(classes[getClassIndex(cell)].preference >= thresholds[position]) & countTrue(cell != 0)
	}
	return passing[:count]
}

// countTrue compiles to one instruction.
func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (r *pathRow) raiseThreshold(class pathClass) {
	if class.port != r.topPort {
		r.threshold = max(r.threshold, min(r.topPreference, class.preference))
	}
	if class.preference > r.topPreference {
		r.topPreference, r.topPort = class.preference, class.port
	}
}

func (m *pathMatrix) linkContenders() {
	count := 0
	for _, path := range m.contenders {
		m.contenders[count] = path
		count += countTrue(path.class.preference >= m.rows[path.row].threshold)
	}
	for index := range count {
		path := &m.contenders[index]
		row := &m.rows[path.row]
		path.next, row.head = row.head, int32(index+1)
		row.hasIrregular = row.hasIrregular || path.class.isIrregular
	}
	for rowIndex := range m.rows {
		if m.equalsPreviousRow(rowIndex) {
			m.rows[rowIndex] = m.rows[rowIndex-1]
		}
	}
}
