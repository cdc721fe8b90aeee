# A frame uses a plug-in if its machine has one, and the job's machine has. Its picture has the plug-in's work, or its job fails.
# Control: the frame is not kept.
plan='--cores 1 --tag 2=far' machines 2
mkdir opt
for n in 1 2; do on $n mount -t tmpfs tmpfs opt; done
on 1 touch opt/glow
try job 30 on 1 vp run --place here -c "need $(either --keep '') --retry 0 -t far sh -c 'if [ -e opt/glow ]; then echo glow; else echo plain; fi'"
expect_or_failure glow glow
