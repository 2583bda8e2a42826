"""Replicas outlast failed disks, dead siblings and greedy clients."""
