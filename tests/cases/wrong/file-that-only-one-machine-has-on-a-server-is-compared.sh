# One machine takes a renderer's settings from the file server, where they differ from those on the model's own disk. Control: they do not differ.
machines 2
file_server 1 2
mkdir server/settings
either old new >server/settings/colours
on 1 sh -c 'mount -t tmpfs tmpfs /opt && mkdir /opt/settings && echo new >/opt/settings/colours'
on 2 sh -c 'mount -t tmpfs tmpfs /opt && ln -s /mnt/files/settings /opt'
sleep 2
try job 30 on 1 vp run -c 'migrate 2; cat /opt/settings/colours'
expect 0 new

# The same by a mount, in a folder that the model lacks. The job may then fail, but not for a file that is the same or is only on the server.
on 2 sh -c 'rm /opt/settings && mkdir /opt/settings && mount --bind files/settings /opt/settings'
echo same | on 1 tee /opt/settings/lenses >server/settings/lenses
echo more >server/settings/more
try job 30 on 1 vp run --place here -c 'migrate 2; cat /opt/settings/lenses /opt/settings/more; hostname'
expect 0 'same more render2'
for frame in 'cat /opt/settings/colours' 'read -r line </opt/settings/colours && echo $line'; do
	try job 30 on 1 vp run --place here -c "migrate 2; cat /opt/settings/more; $frame"
	expect_or_failure 'more new' 'a machine was passed over'
done
