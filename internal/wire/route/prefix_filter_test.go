package route

import "testing"

func TestPrefixFilterHasNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	const addedCount, prefixCount = 100, 100_000
	for _, family := range Families {
		makePrefix := func(index int) Prefix { return Prefix{High: uint64(index) << 40, Length: 24, Family: family} }
		var filter PrefixFilter
		for index := range addedCount {
			filter.Add(makePrefix(index))
		}
		falsePositiveCount := 0
		for index := range prefixCount {
			switch mayContain := filter.MayContain(makePrefix(index)); {
			case index < addedCount && !mayContain:
				t.Errorf("MayContain(%v) is false after Add", makePrefix(index))
			case index >= addedCount && mayContain:
				falsePositiveCount++
			}
		}
		if falsePositiveCount > prefixCount/200 {
			t.Errorf("%s has %d false positives among %d prefixes, expected at most 0.5%%", family, falsePositiveCount, prefixCount)
		}
	}
}
