apiVersion: v2
name: quillmark
description: A replicated ledger whose quiet accounts never wait for its busy ones
version: 0.4.0
appVersion: 0.4.0
# A pod's ordinal is its node's id, so ordinals must be able to start at 1.
kubeVersion: ">=1.31.0-0"
