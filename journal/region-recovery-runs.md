# The region's recovery at full size

## Question

Do three voters keep the recovery bounds with 30,000 hosts when a replica fails, a zone returns, the load doubles, or descriptors run out? If not, what breaks first?

A quarter of the region fits beside other work on the development machine, but those faults depend on the number of connections per replica, which
only scale 1 has. One separate machine of 32 cores is the smallest that answers this.
