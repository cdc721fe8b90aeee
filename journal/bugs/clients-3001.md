# clients-3001: an option with an empty value takes the next word

Found by an independent test of the clients. **Open.**

An option with nothing after its `=` takes the next word. So with LOG unset, `vp run --detach --output=$LOG ./shot.sh sh010` overwrites the script, and `vp kill --request-id= A B` succeeds without signalling A.

**Cause.** CLI11 takes `--name=` for `--name`, in every command.

**Test.** `empty-output-option-spares-the-script` and `empty-request-id-leaves-out-no-target`.
