package dev.penstock.core.connector;

import dev.penstock.core.data.Batch;

/**
 * The records of a replayed message.
 *
 * @param newRows the indexes of the rows that repeat no reading of an earlier row or message
 */
public record DecodedMessage(Batch batch, int[] newRows) {}
