# known-12: under `single_machine`, a second machine's jobs have another /tmp

**Found by** an independent test of shared files.

**Cause.** Each machine that has that setting keeps its own `/tmp`, and nothing stops a second from joining.

**What failed.** Giving such a machine [an identity like a scratch folder's](../paths/single-machine-scratch.patch) made the second take no work. That is only a refusal, and it broke four older cases in which a farm of one machine grows. It was taken out.

**Why a proof of one scratch does not mend it.** These machines have no scratch, so such a proof is the refusal above. Sending every user of `/tmp` to one machine would break what the setting promises, that a job has the `/tmp` of the machine where it was submitted.

**An independent reading of the argument.** It does not hold. The contract lets only a cluster on a single machine keep that machine's `/tmp`, and nowhere promises a job the `/tmp` of the machine where it was submitted. It asks for the very refusal that was taken out, so left to try is to have the second machine take no work and say why, or to make `/tmp` empty and read-only once there are two, and to check the four older cases against the contract.

**Mended.** A machine that is alone records that [the farm's `/tmp` is its own](../shared-folders.md), and a second then takes no work. The test is `jobs-share-one-tmp-though-a-second-machine-joins-a-lone-one`. The four cases in which a farm grows now begin without `single_machine`.
