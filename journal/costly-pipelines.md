# Measuring containment with generated costly pipelines

## Problem

Each known way for one pipeline to hurt another had its own script, with fixed sizes and no check of the other pipelines'
results. A fix could pass its script and leave the next size, or the next step in the pipeline's life, as bad as before.

## Decisions

- **The costly pipelines are outside the checked history.** Checking their outputs would need a reference evaluator for
  regular expressions and macros, and the sources would pay the same cost as the servers. Only the ordinary pipelines are checked.
- **One costly pipeline at a time,** so that a delay or a lost server has one cause. Combinations are not tested.
- **The baseline is the period before the first one.** The quiet periods between them may hold an effect that outlasts its
  pipeline, which would raise the baseline and hide the next delay.
- **A server that is not up is a violation,** although the other checks treat it as a fault that relaxes their time bounds.
- **Sizes cluster just below each limit.** The first generator drew 8 to 32 nested diamonds and repetition counts up to 255.
  The planner refused all three that the first full run drew, which tested nothing on a data server.

## What it found

The script that adds ten emitters to 1,024 partitions passed, because it never deletes the ingestor. The generator does, and
the deletion stopped all other pipelines for tens of seconds. Thread dumps showed every shard in `Activation.finishDrains`.

A deleted ingestor's partitions drain first. Each reported that in its own message, and each message made every local draining
partition list its siblings among all participants. On three servers that is 1,024 × 341 × 1,024 steps on each, and the retry
after 250 ms queued all the messages again. Now one message reports every partition that has drained by then, and its receiver
makes one pass over the participants.

A smaller delay remains when such a pipeline is created, fed and deleted. Its profile has no single cause: the largest parts are
the lanes of some 14,000 emitter instances, applying the slice, and replication messages.
