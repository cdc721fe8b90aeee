"""Run, list, signal, move and wait for processes on a vproc cluster."""
from .cluster import Cluster
from .errors import Error, NoSuchProcess, Refused, TryAgain, UsageError
from .records import Job, Node, Process

__all__ = ["Cluster", "Error", "Job", "NoSuchProcess", "Node", "Process", "Refused", "TryAgain", "UsageError"]
