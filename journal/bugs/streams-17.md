# streams-17: a killed agent was taken for the end of a file, with status 0

The calls on a file whose agent was lost gave an error, which most readers take for the end of their input.

**Found by** an independent review of version 0.2.0 (f0d7619).

They now end as for a stream that is lost with its home: a reader is killed for lost input, and a write fails and fails the job. The notice of the agent's loss
forbids success too.

Test: the case `killed-agent-is-not-the-end-of-a-file`. The file is not opened again, as it would be after its node's death. It cost nothing.
