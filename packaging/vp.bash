# Bash completion for vp. Commands and options come from its --help, so they cannot fall out of date.

_vp_commands() { vp "$@" --help 2>/dev/null | sed -n '/^\(Subc\|C\)ommands:/,/^$/s/^  \([a-z]\+\) .*/\1/p'; }
_vp_options() { vp "$@" --help 2>/dev/null | grep -o '^  -[^ ]*' | tr ',' '\n' | grep -o -- '--[a-z-]*'; }
_vp_first_column() { timeout 2 vp "$1" 2>/dev/null | awk 'NR > 1 { print $1 }'; }

_vp() {
	local current=$2 previous=$3 command=("${COMP_WORDS[1]}") words=
	[[ $command == cluster && $COMP_CWORD -gt 2 ]] && command+=("${COMP_WORDS[2]}")
	if ((COMP_CWORD == 1)); then
		words=$(_vp_commands)
	elif [[ $current == -* ]]; then
		words=$(_vp_options "${command[@]}")
	else
		case $previous in
		help) words=$(_vp_commands) ;;
		cluster) words=$(_vp_commands cluster) ;;
		balance) words='on off' ;;
		--place) words='auto random here' ;;
		--signal | -s) [[ $command == kill ]] && words=$(vp kill --list | awk '{ print $2 }') ;;
		--job | --after | --after-any | attach | wait | resume | status) words=$(_vp_first_column jobs) ;;
		drain | undrain | forget | tag) words=$(_vp_first_column nodes) ;;
		esac
	fi
	mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}

complete -o default -F _vp vp
