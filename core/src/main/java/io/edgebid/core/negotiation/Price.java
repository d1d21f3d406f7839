package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;

/**
 * What a bid costs, in seconds: the time until the task is served, plus the scarcity of the bidder's room. Pure.
 *
 * @param readyNanos the time until the bid's machine has loaded the model and can restore the task
 * @param utilization the reserved fraction of the bidder's scarcest resource
 */
record Price(long readyNanos, double utilization, boolean shedding) {
    /** A full site costs one second, and one that sheds another. Any real load thus outweighs utilization. */
    float computeScarcity() {
        return (float) utilization + (shedding ? 1 : 0);
    }

    float computeTotal() {
        return (float) Timing.toSeconds(readyNanos) + computeScarcity();
    }
}
