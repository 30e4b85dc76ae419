package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions;
import dev.penstock.ingest.ProducerPool.RequestId;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks an HTTP request's headers, collects its body, and turns its outcome into a response. */
final class HttpUpload implements Upload {
  private static final long ADMISSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int OVERHEAD_BYTES = 256;

  /** The wait for the pipeline's window. */
  private final class Admission extends AdmissionWindow.Ticket {
    final CompletableFuture<HttpBody> admitted = new CompletableFuture<>();
    private final HttpBody complete;

    Admission(HttpBody complete) {
      super(OVERHEAD_BYTES + (long) complete.getLength());
      this.complete = complete;
    }

    /** Returns whether the request is admitted at once. */
    boolean start() {
      if (account.window().tryAdmit(this)) {
        onAdmitted();
        return true;
      }
      var _ =
          admitted
              .copy()
              .orTimeout(ADMISSION_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
              .whenComplete((_, timeout) -> {
                if (timeout != null && account.window().tryWithdraw(this)) {
                  admitted.completeExceptionally(
                      new HttpFailure(
                          429, "Pipeline %s is overloaded".formatted(account.pipeline())));
                }
              });
      return false;
    }

    @Override
    void onAdmitted() {
      admitted.complete(complete);
    }
  }

  private final HttpSubmission.Context context;
  private final String ingestorId;
  private final PipelineAccounts.Account account;
  private final Executor workers;
  private @Nullable HttpBody body;
  private @Nullable RequestId id;
  private @Nullable HttpFailure refusal;
  private boolean includeReceipts;
  private long responseBytes;

  HttpUpload(
      HttpSubmission.Context context, IngestRequest request, PipelineAccounts.Account account) {
    this.account = account;
    this.context = context;
    workers = task -> context.workers().execute(account.pipeline(), task);
    ingestorId = request.ingestorId();
    try {
      body = new HttpBody(request, account.memory());
      id = parseRequestId(request);
      String receipts = request.parameters().getOrDefault("receipts", "false");
      includeReceipts = receipts.equals("true");
      if (!includeReceipts && !receipts.equals("false")) {
        throw new HttpFailure(400, "Expected true or false: receipts=" + receipts);
      }
    } catch (HttpFailure failure) {
      refusal = failure;
    }
  }

  @Override
  public boolean isRefused() {
    return refusal != null;
  }

  @Override
  public void addBytes(ByteBuffer bytes) {
    try {
      Objects.requireNonNull(body).addBytes(bytes);
    } catch (HttpFailure failure) {
      refusal = failure;
    }
  }

  @Override
  public CompletableFuture<IngestResponse> finish(Executor responder) {
    if (refusal != null) {
      closeBody();
      return CompletableFuture.completedFuture(IngestResponse.createProblem(refusal));
    }
    HttpBody complete = Objects.requireNonNull(body);
    Admission admission = new Admission(complete);
    boolean isInline = admission.start() && complete.isSmall();
    return admission
        .admitted
        .thenComposeAsync(_ -> submitBody(admission, isInline), isInline ? Runnable::run : workers)
        .whenComplete((_, error) -> account.window().release(admission, error == null))
        .handleAsync(
            this::createResponse, task -> (complete.isSmall() ? responder : workers).execute(task));
  }

  @Override
  public void close() {
    closeBody();
    account.memory().release(responseBytes);
    responseBytes = 0;
  }

  private void closeBody() {
    if (body != null) {
      body.close();
    }
  }

  private CompletableFuture<HttpSubmission.Appended> submitBody(
      Admission admission, boolean isInline) {
    HttpBody complete = admission.complete;
    complete.decompress();
    Function<RequestId, CompletableFuture<HttpSubmission.Appended>> submit =
        requestId ->
            new HttpSubmission(
                    context,
                    ingestorId,
                    requestId,
                    complete,
                    workers,
                    sizeBytes -> account.window().recordDecodedSize(admission, sizeBytes))
                .submitRecords(isInline);
    return id == null ? context.producers().useRequestId(submit) : submit.apply(id);
  }

  private IngestResponse createResponse(
      HttpSubmission.Appended appended, @Nullable Throwable error) {
    try {
      if (error == null) {
        context.rejections().recordAcceptance(ingestorId);
        String droppedLines = Objects.requireNonNull(body).describeDroppedLines();
        if (droppedLines != null) {
          context.rejections().recordRejection(ingestorId, droppedLines);
          return IngestResponse.createProblem(
              "Only the valid lines were accepted", new HttpFailure(400, droppedLines));
        }
        AcceptedDocument document = new AcceptedDocument(appended, includeReceipts);
        responseBytes = document.getRetainedBytes();
        account.memory().reserve(responseBytes);
        return IngestResponse.createSuccess(document);
      }
      if (error.getCause() instanceof HttpFailure failure) {
        return IngestResponse.createProblem(failure);
      }
      throw new CompletionException(error);
    } finally {
      closeBody();
    }
  }

  private static @Nullable RequestId parseRequestId(IngestRequest request) {
    String producerId = request.headers().apply("Penstock-Producer-Id");
    String sequence = request.headers().apply("Penstock-Sequence");
    if (producerId == null && sequence == null) {
      return null;
    }
    if (producerId == null || sequence == null) {
      throw new HttpFailure(
          400, "Penstock-Producer-Id and Penstock-Sequence must be sent together");
    }
    if (producerId.isEmpty() || producerId.length() > Payloads.MAX_PRODUCER_ID_LENGTH) {
      throw new HttpFailure(
          400,
          "Penstock-Producer-Id must have 1 to %d characters"
              .formatted(Payloads.MAX_PRODUCER_ID_LENGTH));
    }
    long number;
    try {
      number = Long.parseLong(sequence.strip());
    } catch (NumberFormatException _) {
      number = -1;
    }
    if (number < 0) {
      throw new HttpFailure(
          400,
          "Penstock-Sequence must be a non-negative 64-bit integer, found '%s'"
              .formatted(sequence));
    }
    return new RequestId(
        Partitions.HTTP_PRODUCER_PREFIX + Payloads.qualifyProducerId(producerId, request.binding()),
        number);
  }
}
