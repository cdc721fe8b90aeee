# A script with Windows line ends is refused if it comes through a pipe, as it is in a file. It must not give 0 with its picture
# under another name. Control: it is given as a file.
cluster 1
printf 'echo rendered >picture\r\n' >shot
try shot 15 bash -c "vp run $(either '<(cat shot)' shot)"
[ -e picture ] || [[ ! $status =~ ^(0|none)$ ]] || fail "$seen, and made no picture"
