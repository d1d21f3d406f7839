# A lowered site admitted tasks beyond its declared total

Found by a model that tested the operator's tools from outside. A machine with 4 tasks was lowered from 4 slots to 1. Its site then went from 4 to 12 committed
slots of 9 declared, and its status showed a capacity of 12.

Admission tested only single machines, and the status added each machine's excess to the capacity. The status now shows the declared total. While that is tighter than
the machines' own room, it is a quota of every admission (`DeclaredTotal`), so other sites' predictions and making room see it too.
A test in `Capacity.admit` would have been shorter, but would also have blocked the drain that relieves the machine, whose holds count twice.

`ReconfigurationTest.siteAdmitsNothingBeyondItsTotalWhileALoweredMachineIsOverfull` shows it. `loweredCapacityTakesEffectAsTasksLeave` asserted the raised capacity, and now asserts the declared one.

A model that tested this fix drained a lowered machine with a model server. Its moves committed a second copy of the weights, to 16,600 of 15,000 MiB. A move within the site now
tests the weights that it adds against the total (`DeviceAdmissionTest.drainOfALoweredMachineCommitsNoWeightsBeyondTheSitesTotal`), so such tasks leave for another site or stay.

Room on other machines stays unused for as long as the lowered one is overfull.
