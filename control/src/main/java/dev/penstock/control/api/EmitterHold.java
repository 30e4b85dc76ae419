package dev.penstock.control.api;

/** A hold that the emitter's servers have confirmed, and the emitter's flows after that. */
public record EmitterHold(long holdId, NodeFlows flows) {}
