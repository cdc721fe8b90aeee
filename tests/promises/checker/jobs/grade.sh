# grade.sh FOLDER: makes a picture of each of that shot's beauty frames. Run with --after.
cd "$1" || exit
need --each 1-6 --name grade --retry 20 --hold -i 'beauty{}' -o 'grade{}' --log 'grade-logs/{}' /bin/sh /mnt/jobs/tracer 'beauty{}' 'grade{}' 2 3>&-
