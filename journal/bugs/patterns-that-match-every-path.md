# Patterns that match nearly every path were accepted

**Found by** an independent tester, a model.

**Symptom.** A commit accepted `.*_(174|)_.*`, `.*__.*`, `^(64501|)(_[0-9]+)*$` and `[1-1023]`. In an `accept` term of an export
policy, each leaked a route with the path `64503 3356 2914`.

**Cause.** The check for a pattern that requires no number looked for an empty match, which any `.*` hides. The check for a range
of AS numbers in brackets looked for a repeated character, and `[1-1023]` lists 1, 0, 2 and 3 once each.

**Fix.** A search of the pattern's automaton decides whether it accepts every path. Such a pattern is refused if it seems to select:
it names a digit, has an empty alternative or group, or has `_` beside an anchor and also matches the empty path. Brackets that read as `N-MM` are
refused where they stand for a whole number. A committed config with such a pattern opens, and fails closed.

**Rejected.** Refusing every pattern that matches all paths would refuse `.*` and `^[0-9]+_`, which operators write on purpose.
Refusing patterns that match most of a random sample would refuse `^[1-9][0-9]{0,4}_`. Refusing `N-MM` everywhere would refuse
`_6450[1-37]_`.

**A failed attempt.** A second tester, a model, broke `d40c2cd` in both directions. It still accepted `[1-1023](_[0-9]+)*$` and
`[174 3209]`. It refused the deliberate wildcard `_.*_`, and took the `.` of `^645.[1-37]_` for the start of a number, so that
term's routes vanished at the upgrade. `TestNumberRangeBeforeGroupIsRefused` and `TestDigitClassBesideDotAfterUpgrade` show both.

A third tester showed `^64.*[1-37]$` being refused, and `[174|3209]` and `[1-1023]{1,3}` being accepted. Brackets that list their digits in the
shortest ascending form now count as digits at the end of a number or before a count, and `|` beside two digits is refused everywhere.

**Remaining.** A pattern that is too large for an automaton gets only the check for an empty match.

**Cost.** Not measured.

**Tests.** `TestDoubtfulConditionsAreRefusedAndFailClosed` (11 new cases failed before), `TestWildcardsAndDigitClassesAreAccepted`,
and the black-box `TestPatternThatMatchesEveryPathIsRefused`.
