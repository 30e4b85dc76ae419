package dev.penstock.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameHandlerTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("kwh", FieldType.DOUBLE, true));
  private static final List<Frame> FRAMES =
      List.of(
          new Frame.Hello(Frame.VERSION, "token", "north.meters", "producer"),
          new Frame.Failure(Frame.Status.UNAUTHORIZED, "zähler"),
          new Frame.Locate(),
          new Frame.Layout(
              true,
              2000,
              SCHEMA,
              "meter",
              -5,
              List.of("a:1", "b:2"),
              List.of("c:3"),
              "id",
              Map.of("epochUnit", "ms"),
              List.of(),
              7,
              List.of(new RestoreGap(5, 6, "original")),
              List.of("p.in#2", "p.old"),
              new FieldBinding("site", "S-17")),
          new Frame.Append(1, 2, -1, 3, "json", ByteBuffer.wrap(new byte[300])),
          new Frame.Accepted(1, 2, 3, 4, 5),
          new Frame.Refused(1, 2, 3, Frame.Status.BACKPRESSURE, "full"),
          new Frame.Ready(),
          new Frame.Deliver("csv", SCHEMA, 1, ByteBuffer.wrap(new byte[] {1, 2})),
          new Frame.Acknowledge(9));

  private static final class Recorder extends FrameHandler {
    final List<Frame> admittedFrames = new ArrayList<>();
    final List<Frame> truncatedFrames = new ArrayList<>();
    final List<String> closeCauses = new ArrayList<>();
    int admissionLimit = Integer.MAX_VALUE;

    @Override
    protected boolean admitFrame(int length) {
      return length <= admissionLimit;
    }

    @Override
    protected void handleFrame(Frame frame, boolean admitted) {
      (admitted ? admittedFrames : truncatedFrames).add(frame);
    }

    @Override
    protected void handleClose(String cause) {
      closeCauses.add(cause);
    }
  }

  @Test
  void decodesEveryFrameHoweverTheStreamIsFragmented() {
    for (int seed = 0; seed < 100; seed++) {
      Recorder recorder = feedStream(new Recorder(), encodeFrames(FRAMES), new Random(seed));
      assertThat(recorder.admittedFrames).isEqualTo(FRAMES);
      assertThat(recorder.closeCauses).isEmpty();
    }
  }

  @Test
  void keepsOnlyTheHeaderOfAFrameThatIsNotAdmitted() {
    Recorder recorder = new Recorder();
    recorder.admissionLimit = 200;
    feedStream(recorder, encodeFrames(FRAMES), new Random(1));
    assertThat(recorder.admittedFrames).hasSize(FRAMES.size() - 1).endsWith(FRAMES.getLast());
    assertThat(recorder.truncatedFrames)
        .singleElement()
        .isInstanceOfSatisfying(
            Frame.Append.class,
            append -> {
              assertThat(append.sequence()).isEqualTo(2);
              assertThat(append.payload().remaining()).isLessThan(64);
            });
  }

  @Test
  void refusesALargeFrameBeforeTheHandshakeFromItsLengthAlone() {
    Recorder recorder = feedStream(new Recorder(), new byte[] {0, 1, 0, 0}, new Random(1));
    assertThat(recorder.closeCauses)
        .containsExactly("Invalid frame: length=65536, maxFrameBytes=2048");
  }

  @Test
  void namesBothVersionsForAnUnsupportedOne() {
    Recorder recorder =
        feedStream(
            new Recorder(), encodeFrames(List.of(new Frame.Hello(7, "", "", ""))), new Random(1));
    assertThat(recorder.closeCauses)
        .containsExactly("Unsupported protocol: version=7, supportedVersion=1");
  }

  @Test
  void reportsMutatedStreamsOnlyAsProtocolErrors() {
    Random random = new Random(42);
    int errorCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] stream = encodeFrames(FRAMES);
      for (int i = random.nextInt(4); i >= 0; i--) {
        stream[random.nextInt(stream.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : -1);
      }
      Recorder recorder = new Recorder();
      recorder.admissionLimit = random.nextInt(600);
      for (String cause : feedStream(recorder, stream, random).closeCauses) {
        assertThat(cause)
            .matches("(Invalid|Truncated|Unknown|Unsupported|The peer does not speak) .*");
        errorCount++;
      }
    }
    assertThat(errorCount).isBetween(1_000, 20_000);
  }

  private static byte[] encodeFrames(List<Frame> frames) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (Frame frame : frames) {
      ByteBuf bytes = FrameCodec.encodeFrame(ByteBufAllocator.DEFAULT, frame);
      stream.writeBytes(ByteBufUtil.getBytes(bytes));
      bytes.release();
    }
    return stream.toByteArray();
  }

  private static Recorder feedStream(Recorder recorder, byte[] stream, Random random) {
    EmbeddedChannel channel = new EmbeddedChannel(recorder);
    for (int offset = 0, length; offset < stream.length && channel.isOpen(); offset += length) {
      length = Math.min(1 + random.nextInt(60), stream.length - offset);
      channel.writeInbound(Unpooled.wrappedBuffer(stream, offset, length));
    }
    channel.releaseOutbound();
    return recorder;
  }
}
