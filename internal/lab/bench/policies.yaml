# The policies of the measured router. They reject about 0.1% of a realistic table.
prefix_lists:
  unroutable:
    - 0.0.0.0/0 ge 25
    - 0.0.0.0/8 le 32
    - 10.0.0.0/8 le 32
    - 100.64.0.0/10 le 32
    - 127.0.0.0/8 le 32
    - 169.254.0.0/16 le 32
    - 172.16.0.0/12 le 32
    - 192.0.2.0/24 le 32
    - 192.168.0.0/16 le 32
    - 198.18.0.0/15 le 32
    - 198.51.100.0/24 le 32
    - 203.0.113.0/24 le 32
    - 224.0.0.0/3 le 32
    - "::/0 ge 49"
    - 2001:db8::/32 le 128
    - fc00::/7 le 128
policies:
  from-transit:
    - {match: {prefix_list: unroutable}, action: reject}
    - {match: {as_path: "_(23456|6449[6-9]|65535)_"}, action: reject}
    - {match: {communities: ["64496:80"]}, set: {local_preference: 80}}
    - {set: {add_communities: ["64512:1"]}, action: accept}
  from-peer:
    - {match: {prefix_list: unroutable}, action: reject}
    - {match: {as_path: "_(23456|6449[6-9]|65535)_"}, action: reject}
    - {set: {local_preference: 200, add_communities: ["64512:2"]}, action: accept}
  from-preferred:
    - {match: {prefix_list: unroutable}, action: reject}
    - {set: {local_preference: 400}, action: accept}
  to-neighbor:
    - {match: {prefix_list: unroutable}, action: reject}
    - {match: {communities: ["64496:300"]}, set: {prepend: 1}}
    - {set: {remove_communities: ["64496:80", "64496:300"]}, action: accept}
