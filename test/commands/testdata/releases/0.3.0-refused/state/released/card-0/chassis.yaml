version: 1
chassis:
  state_directory: state/released
  card_count: 1
  fabric: 127.1.0.7:17900
  api: 127.1.0.7:17800
