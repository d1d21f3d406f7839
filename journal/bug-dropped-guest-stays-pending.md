# The guest of a restored host stayed pending while its witness was down

Found by a model that tested restarts from outside. The host was back and connected, and the task ran nowhere for as long as it was watched.

A restored host drops its guests, and then requests no lease. Only a request made the origin look for missing tasks, and without a witness it could not revoke.

An origin now repeats its confirms to a host that answers probes and has requested nothing for 3 s. The host replies that they are gone.

`RollbackTest.guestThatItsHostHasDroppedRunsAgainWithoutTheWitness` shows it. It costs one confirm per task and second at such a host.
