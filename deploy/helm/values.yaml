# Required: an image made from deploy/Containerfile.
image: ""
# Required: a Secret with the files that `quillmark certs` makes, but for authority.key.
tlsSecret: ""

# Fixed at bootstrap. Choose about one for each 2 MiB of the data that you expect in the end.
groups: 240000
# Fixed likewise. 3 survive any one failure. 5 survive any two, and need five nodes.
replicas: 3

# Values of the label topology.kubernetes.io/zone: three or more, or none. Never reorder them, since
# the first zone's nodes are numbered from 1, the second's from 1001, and so on.
zones: []
# In each zone, or in all if there are none. It takes four in all to rebuild a dead node's replicas.
# Retire a node before you lower this.
nodes: 3

# A node that holds no accounts. Gains restarts of three data nodes while one is down. Off because four
# or more need none. Turn it on if there are three in all: journal/311-witness-nodes.md.
witness:
  enabled: false
  # Best a zone that has no other node.
  zone: ""
  size: 10Gi
  resources:
    requests:
      cpu: 1
      memory: 1Gi
    limits:
      memory: 1Gi

storage:
  className: ""
  size: 800Gi

# A node uses three quarters of its memory limit. A limit on CPU would stall quiet writes.
resources:
  requests:
    cpu: 8
    memory: 12Gi
  limits:
    memory: 12Gi

# More flags for `quillmark node`.
extraArgs: []
nodeSelector: {}
tolerations: []
imagePullSecrets: []
