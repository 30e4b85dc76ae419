package dev.penstock.testing.process;

import com.sun.tools.attach.VirtualMachine;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent that plants a defect in a running server. While the agent's directory has a file
 * named {@code NODE.halt} or {@code NODE.hang}, the shard fails or blocks on that node's records.
 */
public final class FaultAgent implements ClassFileTransformer, CodeTransform {
  private static final String LANE_CLASS = "dev.penstock.engine.task.Lane";
  private static volatile Path directory;

  /** Loads the agent into the server with {@code pid}. */
  static void attach(long pid, Path agentDirectory) throws Exception {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Agent-Class", FaultAgent.class.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    Path jar = Files.createDirectories(agentDirectory).resolve("agent.jar");
    String entry = FaultAgent.class.getName().replace('.', '/') + ".class";
    try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest);
        var input = FaultAgent.class.getResourceAsStream("/" + entry)) {
      output.putNextEntry(new JarEntry(entry));
      input.transferTo(output);
    }
    VirtualMachine server = VirtualMachine.attach(Long.toString(pid));
    try {
      server.loadAgent(jar.toString(), agentDirectory.toString());
    } finally {
      server.detach();
    }
  }

  /** The agent's entry point in the server. */
  public static void agentmain(String argument, Instrumentation instrumentation) throws Exception {
    directory = Path.of(argument);
    instrumentation.addTransformer(new FaultAgent(), true);
    instrumentation.retransformClasses(Class.forName(LANE_CLASS));
  }

  /** Runs on the shard before a lane passes records. */
  public static void injectFault(String nodeId) {
    if (Files.exists(directory.resolve(nodeId + ".halt"))) {
      throw new InternalError("Injected fault: nodeId=" + nodeId);
    }
    while (Files.exists(directory.resolve(nodeId + ".hang"))) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] bytes) {
    if (!LANE_CLASS.replace('.', '/').equals(name)) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("passRecords"), this));
  }

  @Override
  public void atStart(CodeBuilder code) {
    code.aload(0)
        .invokevirtual(
            ClassDesc.of(LANE_CLASS), "getNodeId", MethodTypeDesc.of(ConstantDescs.CD_String))
        .invokestatic(
            ClassDesc.of(FaultAgent.class.getName()),
            "injectFault",
            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    code.with(element);
  }
}
