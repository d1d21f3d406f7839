package io.edgebid.core.model;

/**
 * The declared capacity of one machine.
 *
 * @param node the {@link NodeId#index} of the process that runs its tasks
 */
public record Machine(int node, int acceleratorSlots, int memoryMib) {}
