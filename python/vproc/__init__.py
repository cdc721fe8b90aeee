"""Run, list, signal, move and wait for processes on a vproc cluster."""
from .cluster import Cluster
from .errors import Error, NoSuchProcess, Refused, TryAgain, UsageError
from .records import Failure, Job, Node, Process

__all__ = ["Cluster", "Error", "Failure", "Job", "NoSuchProcess", "Node", "Process", "Refused", "TryAgain", "UsageError"]
