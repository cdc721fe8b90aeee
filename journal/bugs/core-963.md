# core-963: a call is late while nodes keep failing

**Open.** Three schedules of the churn workload miss a limit for progress, at 0d2dad86. They may have different causes.

| Seed | What is late | What the trace shows |
|---|---|---|
| 4007400000061145 | The move of an untouched job takes over 2 s | Many steps between healthy nodes take 140 to 470 ms each. We did not find why |
| 4007400000164171 | The listing of an untouched job takes over 2 s | The same, with up to 550 ms |
| 4007400000097886 | A signal to a job has not returned after five verdicts, though its trackers stayed | It has not been studied |
