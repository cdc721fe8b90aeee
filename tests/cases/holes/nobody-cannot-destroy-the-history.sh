# What root has written of the history is `nobody`'s, as on a server that squashes root. That user removes what it can of them, and a finished job's
# frames are still shown. Control: an ordinary user tries that.
mkdir -m 1777 scratch
vp cluster up --nodes 3 --scratch /mnt/scratch >/dev/null
job=$(vp run -c 'echo $$; need true; need true')
await compgen -G "scratch/history/$job/*.end"
chown -R --from 0 65534 scratch/history
user=$(either 65534 61101)
setpriv --reuid "$user" --regid "$user" --clear-groups rm -rf "scratch/history/$job" || true
try frames 20 vp frames "$job"
[[ $status = 0 && $(grep -c 'done' frames.out) = 2 ]] || fail "$seen"
