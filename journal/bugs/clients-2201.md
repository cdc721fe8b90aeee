# clients-2201: a resumed shot can go on from another job's preview

The preview was written between `vp kill` and `vp resume`.

**Found by** an independent test of the clients.

**Cause.** Folders of writers are each job's own.

**Open.** Stamps taken as a run is cut short would mend it only for a clean kill. The whole kind wants a record that all of a user's jobs share. No code has been tried.
