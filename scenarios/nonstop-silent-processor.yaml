description: >-
  A processor that is paused or cut off is replaced long before the heartbeat timeout, but only while that is
  hitless. A takeover after which it returns at once was needless, and raises the silence timeout.
seed: 131
nonstop_routing: true
silence_timeout: 30ms # The default with real-time priority
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - &ready {expect: redundancy.silence_timeout_seconds == 0.03, target: subject, within: 5s}
  - {fault: pause, target: subject/active, for: 1200ms}
  - &recover {steps: [{sleep: 1200ms}, {wait: recovered}]}
  - &fast {expect: redundancy.switchovers.last.vacancy_seconds < 0.5, target: subject}
  - *ready
  - {fault: cut-fabric, target: subject/active, for: 1200ms}
  - *recover
  - *fast
  - {expect: redundancy.epoch.counter == $epoch + 2, target: subject}
  - *ready

  - {fault: pause, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 3, target: subject/card-0, within: 1500ms}
  - {fault: resume, target: subject}
  - {wait: recovered}
  - {expect: redundancy.switchovers.last.needless == true, target: subject, within: 5s}
  - {expect: redundancy.silence_timeout_seconds == 0.12, target: subject, within: 5s}

  - {fault: stop, target: subject/standby}
  - {expect: redundancy.silence_timeout_seconds == 1, target: subject, within: 5s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch + 3, target: subject}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, P4, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
