package dev.penstock.control.protocol;

import dev.penstock.control.api.Token;
import org.jspecify.annotations.Nullable;

/** Stores {@code token} under the SHA-256 of its secret, or removes that hash for null. */
public record TokenEdit(String secretHash, @Nullable Token token) {}
