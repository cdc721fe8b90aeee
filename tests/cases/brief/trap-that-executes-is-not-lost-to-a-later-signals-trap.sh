# USR1 and then WINCH come to a script. The first one's trap runs first, and executes a program. In the control there is no WINCH.
cluster 2
cat >shot <<END
trap 'exec /bin/echo first' USR1
trap 'exec /bin/echo second' WINCH
(kill -USR1 \$\$; $(either 'kill -WINCH $$' :))
END
try shot 10 vp run shot
expect 0 first
