/*
 * Named assertions. A search checks all of them, or with -DPROPERTY=Name only that one, which shows
 * that a wrong variant fails for the expected reason.
 */
#ifdef PROPERTY
#define checkProperty(name, condition) assert(name != PROPERTY || (condition))
#else
#define checkProperty(name, condition) assert(condition)
#endif

#define getMax(a, b) ((a) > (b) -> (a) : (b))
