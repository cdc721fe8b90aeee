# The guide's upgrade from release 0.3.0: "A detached job with a --retry left need not [end]: it is run again afterwards. Stop every vpd."
# If 0.3.0 has stored its end, `vp resume` renders its frame under this build, and otherwise it runs again by itself.
# These are the stores that 0.3.0 really left, after this on `--nodes 3 --tag 3=gpu`:
#   vp run -d --retry 2 --name shot -c 'need -t gpu sh -c "...; [ -e /mnt/upgraded ] || sleep 1000; touch /mnt/frame" & wait'
# Its daemons were stopped one after another, the frame's first. Control: they were stopped in one instant.
mkdir lib/stores/in-turn lib/stores/at-once
cat >lib/stores/in-turn/store.txt <<'END'
/vproc/jobs/4293964.4097 gAAK0QYKCAjMioYCEIEgEAAaYW5lZWQgLXQgZ3B1IHNoIC1jICJ0b3VjaCAvbW50L2JlZ3VuOyBbIC1lIC9tbnQvdXBncmFkZWQgXSB8fCBzbGVlcCAxMDAwOyB0b3VjaCAvbW50L2ZyYW1lIiAmIHdhaXQgloCRpd9oKKAfMAE6GQgBEgQIABAAGN3NuLf9yL+A4gEgACoAMABCBAgAEABItpuRpd9oWkwKRmEgbmVlZCB3YXMgZW5kZWQsIHNpbmNlIGl0IGNvdWxkIG5vdCBsZWF2ZSBhIG5vZGUgdGhhdCBoYWQgdG8gYmUgZW1wdHkQABgDYgkvZGV2L251bGxyBHNob3R6IgoJCAEQABgBIMUaEhEKBAgDEAQSCQgBEAAYASDFGhoAIACAAQKKAcQDKLUv/WDZAdUNAHbZYUIwiVgHwEZTxGfAsjCSklqC6BZbCoUVx10qNghujybl16Mn+0l20MjK9tOettZ/tKIVTUUfSMcfcmoZOfGyCLqISBlMAFcASwDdyPEX13VVXuS8RL6Hxzv4j3/dKBJNbn2DvwhNEQ/tMgT3jzyzo5R4z/oR+aYo+tL6j/Owu5Y1Xc+a7og8JZeKkBkkZIqppS5DhUt72GXTsopKdtkyAxXMBsfhMjYaDmjDo8FhbDwcDajzocgVzEajkQHqfBryyEvSLHk7NMeN8Ww4BQsSYIA6HwE5JIX2SJrbIiSFMAi4Ax2IXJI6CD/xEhwMFFPspMJ611jvWEPYG8DqbHVF9d6xdajqB4iuHyD4wd4qIkRER4SIYAd7r6bYWgBU7x1PbKYmq6s6ousIplZX+XelXI+9JcsqNMsW9No+75JhFq5xZJ5l6zSLLEUS9/hoiSfFFsFyj925JyrwnChUYqE+mBiUHSOS8pRKZrhP/u2GTNUeLkyg0C9agEIzu2bAc7KgFwGrB9hJRXUSAL9AplQEHVeXdcEYPfUYsPI1jA2owgUMICtL4BjUrOd6gLgVpygIl5mVGQkNMwqaAQCoAQCyAQQIABAA8gEA+AEAwAIBygIwCiYvdmFyL3RtcC8udnAtcmVjZWlwdHMtOGE5M2M0ZjhlMzI0NmNkORAAIgQIABAA0AIA4gMA6gMOCgQIARAAEgIIABoCCAA=
/vproc/jobs/last-write BQEBBQ==
/vproc/mandate/0 7KXO6KmhBg==
/vproc/mandate/1 2srErZWhBg==
/vproc/mandate/2 vpLAlZahBg==
/vproc/view/number MTA=
/vproc/view/record CYAACvICCLnYxfP2gYDtdxAKGAoqCggCEAEYgIzuiRoqDAgDEAEQAxiAjO6JGioOCAYQARACEAMYgIzuiRoqDAgIEAEQAhiAjO6JGioKCAoQARiAjO6JGjCAjO6JGjgAQABSWAgBElQKMQgBEAEYASABKgJ2bTIUMTI3LjE5Ny4xNzcuNjQ6MjEwMDE6DQgBENXKqfenASABKAAQiq6u39OMufnoARiAjO6JGiAAKAAwATgAQABIClIAWABSWAgCElQKMQgCEAMYASABKgJ2bTIUMTI3LjE5Ny4xNzcuNjQ6MjEwMDI6DQgBENXKqfenASABKAAQ5ovljaOupuycARiAjO6JGiAAKAAwATgAQABICVIAWABSXAgDElgKNggDEAQYASABKgJ2bTIUMTI3LjE5Ny4xNzcuNjQ6MjEwMDM6EggBENXKqfenARoDZ3B1IAEoABDEkqfG3crejT4YgIzuiRogACgAMAE4AEAASAdSAFgAYABoCg==
END
cat >lib/stores/at-once/store.txt <<'END'
/vproc/jobs/4287922.8193 gAAK0wUKCAiy24UCEIFAEAAaYW5lZWQgLXQgZ3B1IHNoIC1jICJ0b3VjaCAvbW50L2JlZ3VuOyBbIC1lIC9tbnQvdXBncmFkZWQgXSB8fCBzbGVlcCAxMDAwOyB0b3VjaCAvbW50L2ZyYW1lIiAmIHdhaXQghtORpd9oKKAfMAE6GQgBEgQIABAAGP2ilojgldenwQEgACoAMABiCS9kZXYvbnVsbHIEc2hvdIABAooBxQMotS/9YNkB3Q0AdhliQkCJOAcDgoOX7G4dM6Y4mMSNoqoGkq9oKQEhtft/hGtbdVpvsq3UmfmL7Qvxxf9iE8qH3BeddfYEaimJWrK8gxqRMkwAVwBLAFv44DGu68Ie5PwkvofHN/iOd1tIAkluPYPH+EgSH+3x8/aXOLJjlHjO+pL4JEj60fqO82+zlkVZzqJsSSwltoqAGSTgeWetLEMFO3uVSwaTWbDsksksMA2H5tE0OhyPiAO0oWV0QB6O6BOiwJimw9nQEH1CDTjko0ieuP2R4daAOloCBQgyRJ+QAPyZRjsUyX3xmUaaA5qBDwQeTRuEn3gJ7gXzUupEV3rPld5vhqg2QM24Zl313m910PQDJNMPkPtQrY4IEckRISLXoVqb560VQNV7v5OKK6pmTUcyHbmzZo1/U8r1la/IMgumIhPzymAYxoLLLFvHYSMLv1jiCJo4x0MLLCk26I073Mo9ob2SokyJBeqAWjB2lMQKdDqR3y55txs2FPNwYQKFfs0ClLnZdOOV1MW8CNQ8oE70zAESAL9AplQEHVeXdcEYPfUYsPI1jA2owgUMICtL4BjUrOd6gLgVpygIl5mVGQkNMwqaAQCoAQCyAQQIABAA8gEA+AEAwAIBygIwCiYvdmFyL3RtcC8udnAtcmVjZWlwdHMtNmU1YjFjZGE1NGM3ODExORAAIgQIABAA0AIA4gMA6gMOCgQIARAAEgIIABoCCAA=
/vproc/jobs/last-write AQECAQ==
/vproc/mandate/0 pvSEhcChBg==
/vproc/mandate/1 /qGWibyhBg==
/vproc/mandate/2 6P7z472hBg==
/vproc/view/number NQ==
/vproc/view/record CYAACswCCK7VgeiMhpCwJxAFGAUqCggCEAMYgIzuiRoqDggFEAEQAhADGICM7okaMICM7okaOABAAFJZCAESVQoyCAEQAhgBIAEqAnZtMhUxMjcuMjM0LjIzMi4xMDE6MjEwMDE6DQgBENXKqfenASABKAAQlrPB97i/g4qVARiAjO6JGiAAKAAwATgAQABIBVIAWABSWAgCElQKMggCEAIYASABKgJ2bTIVMTI3LjIzNC4yMzIuMTAxOjIxMDAyOg0IARDVyqn3pwEgASgAEKqgtsvw/JDNBhiAjO6JGiAAKAAwATgAQABIBVIAWABSXQgDElkKNwgDEAMYASABKgJ2bTIVMTI3LjIzNC4yMzIuMTAxOjIxMDAzOhIIARDVyqn3pwEaA2dwdSABKAAQ8Lvgo5uVuvh3GICM7okaIAAoADABOABAAEgFUgBYAGAAaAU=
END
stored=$(either in-turn at-once)
vp cluster up --nodes 3 --tag 3=gpu >/dev/null
cp "$VP_CLUSTER"/private/node-?.toml "lib/stores/$stored"
sed -i "/^address/s/[0-9.]*:/$(either 127.197.177.64 127.234.232.101):/" "lib/stores/$stored"/node-?.toml
with_store_alone put_back_store "$stored" >/dev/null
touch upgraded
try up 40 vp cluster up
[ "$status" = 0 ] || fail "set-up: $seen"
try wait 25 statuses shot
if ! control; then
	expect 0 0 # Its user may have been told that, so it stands.
	try resume 25 sh -c 'vp wait "$(vp resume "$(vp jobs --json | jq ".[0].job")")"'
	expect 0 ''
fi
[ -e frame ] || fail "the frame was never rendered, and vp wait gave $output: $(tail -n 1 wait.err)"
