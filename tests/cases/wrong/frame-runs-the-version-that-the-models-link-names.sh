# Every machine has two versions of a renderer, and on one the link `current` still names the old. Real programs there start it by that link.
# Control: the link is the same everywhere.
machines 2
for version in old new; do
	mkdir $version
	build $version/render <<<"int puts(const char*); int main() { puts(\"$version\"); }"
done
for n in 1 2; do on $n sh -c 'mount -t tmpfs tmpfs /opt && cp -a old new /opt && ln -s new /opt/current'; done
trigger on 2 ln -sfn old /opt/current
try job 30 on 1 vp run -c 'migrate 2; sh -c "for k in 1 2 3 4; do /opt/current/render & done; wait"'
expect 0 'new new new new'
try job 30 on 1 vp run --place random -c 'migrate 2; sh -c /opt/current/render'
expect 0 new

# The link is in a first line, a wrapper's first line is old, or the link leads to a launcher that is the same in both versions.
for version in old new; do gcc -shared -o $version/lib.so -x c - <<<"const char *version = \"$version\";"; done
gcc -o launcher -x c - -x none -Lnew -l:lib.so -Wl,-rpath,'$ORIGIN' <<<'extern char *version; int puts(); int main() { puts(version); }'
for n in 1 2; do
	on $n sh -ec 'for version in old new; do cp launcher $version/lib.so /opt/$version; done
		echo "#!/opt/current/render" >/opt/script; echo "#!/opt/new/render" >/opt/wrapper; chmod +x /opt/script /opt/wrapper'
done
trigger on 2 sed -i s/new/old/ /opt/wrapper
for program in script wrapper current/launcher; do
	try job 30 on 1 vp run -c "migrate 2; sh -c 'for k in 1 2 3; do /opt/$program & done; wait'; /opt/$program"
	seen="$program: $seen"
	expect 0 'new new new new'
done
try job 30 on 1 vp run --place here -c 'migrate 2; env /opt/current/launcher'
expect 0 new
