package io.edgebid.api;

/** What happens to a task that runs at another site while that site cannot reach the task's origin. */
public enum OnOriginUnreachable {
    /** It keeps running there, for as long as the witnesses renew its lease. */
    CONTINUE,
    /** It stops there, and its origin starts it again. It also stops while its origin is down. */
    RETURN,
    /** One of its origin's failover witnesses takes it over. It stops at its origin too if that is cut off. */
    FAILOVER
}
