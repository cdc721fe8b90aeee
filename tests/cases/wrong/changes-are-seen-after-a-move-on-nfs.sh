# A process sees its own changes when it is moved to a machine that has looked before. It does not wait for whoever moves it.
on_nfs 'missed nothing' sh bash <<'EOF'
go() {
	case $PATH in */plain:*) return ;; esac
	vsh -c "migrate $$ $1" &
	until read -r machine </proc/sys/kernel/hostname && [ "$machine" = "render$1" ]; do :; done
}
prepare
glance
go 2
change
go 1
look
EOF
