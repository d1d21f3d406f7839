# Running a city at full size

## Question for several hosts

A city of 2,900 processes on 40 hosts of 8 cores took five minutes to start, and five steps on each host to run. One host cannot show
whether one command per host works over a real network with TLS, whether the samples of hosts with different clocks give one table, or
how long the whole city takes to start.
