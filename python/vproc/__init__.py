"""Run, list, signal, move and wait for processes on a vproc cluster."""
from .cluster import Cluster
from .errors import Error, NoSuchProcess, Refused, TryAgain, UsageError
from .records import Account, Count, Failure, Frame, Job, Node, Process, Status, Usage

__all__ = ["Account", "Cluster", "Count", "Error", "Failure", "Frame", "Job", "NoSuchProcess", "Node", "Process", "Refused", "Status",
           "TryAgain", "Usage", "UsageError"]
