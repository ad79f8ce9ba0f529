# Refusing configs without breaking committed ones

**Problem.** `match: {communities: []}` exported every route, `as_path: ! _64999_` inverted its filter, and 1,000 patterns like
`1.{9}N$` passed `config check` and then exhausted both processors' memory. Each needs a refusal. But a processor parses its
committed text at every start, so a stricter parser would keep an upgraded router down.

| Option | Result |
| --- | --- |
| One strict parser, and a migration that rewrites stored revisions | Not built. A revision is named by the hash of its text, and the two processors are upgraded at different times. |
| Pointers for each field that can be empty | Not built. It changes every user of the config, and the next field is forgotten. |
| Two parsers, with a flag | Not built. The processor's cache would parse a committed candidate twice, about 1 s for each 500,000 ranges. |
| One parse that gives a safe meaning and a list of refusals | Chosen. `Parse` fails on the list, and `ParseCommitted` leaves it to `CheckNew`. |

**Empty values are refused by default.** The YAML binder reports each field that is present but equal to an omitted one, and
`strict.go` lists the few for which that is harmless. A new field is thus covered without a thought.

**The safe meaning fails closed.** "An empty list matches nothing" is logical, but in a `reject` term it would let routes pass
after an upgrade that the old release stopped. So a doubtful condition holds in a `reject` term and fails elsewhere. The
exception is `match: {}`, which has only one reading.

**The pattern budget.** The subset construction moved below the config package, so that validation runs the code that the
processor runs. Measured with `nsfr config check`, one run each on a shared machine:

| Config | Result |
| --- | --- |
| 1,000 patterns `1.{9}N$` | Refused at the 19th, in 0.2 s and 25 MiB |
| 5,000 patterns `_N_` | Refused at the 3,637th, in 0.2 s |
| 100 alternations of 1,000 numbers | Refused at the 19th, in 1.8 s |
| One pattern of 30 MiB | 19.9 s and 3.9 GiB, in the library's parser. That was a wrong guess: states are not the only cost. The text now has a limit too. |

**The syntax tree.** The YAML library has no limit on nodes, and 31 MiB of `a,a,a` took 4.3 GiB. Counting the characters that can
start an entry bounds the tree before it is built: that file is now refused in 0.2 s and 90 MiB. Just below the limit, the worst
text found takes 1.9 s and 710 MiB, and a valid list of 1,199,000 ranges 2.3 s and 542 MiB.
