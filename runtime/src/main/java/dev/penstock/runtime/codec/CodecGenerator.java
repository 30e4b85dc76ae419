package dev.penstock.runtime.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Generates the codec of a record as a hidden class, which calls the accessors and the constructor
 * directly. The codecs of the components are its constants, so the JIT compiler inlines them.
 */
final class CodecGenerator {
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final ClassDesc CODECS = describeClass(ValueCodecs.class);
  private static final ClassDesc INPUT = describeClass(ValueInput.class);
  private static final ClassDesc OUTPUT = describeClass(ValueOutput.class);

  private final ClassDesc recordClass;
  private final RecordComponent[] components;

  private CodecGenerator(Class<?> type) {
    recordClass = describeClass(type);
    components = type.getRecordComponents();
  }

  static ValueCodec generateCodec(Class<?> type, Function<Type, ValueCodec> componentCodecs) {
    CodecGenerator generator = new CodecGenerator(type);
    List<@Nullable ValueCodec> codecs = new ArrayList<>();
    for (RecordComponent component : generator.components) {
      codecs.add(
          component.getType().isPrimitive()
              ? null
              : componentCodecs.apply(component.getGenericType()));
    }
    byte[] classFile = generator.buildClass(ClassDesc.of(type.getName() + "$Codec"));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              classFile, codecs, true, MethodHandles.Lookup.ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(ValueCodec.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot generate the codec of type=" + type, e);
    }
  }

  private byte[] buildClass(ClassDesc name) {
    return ClassFile.of()
        .build(
            name,
            builder ->
                builder
                    .withSuperclass(CODEC)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(0).invokespecial(CODEC, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "writeValue",
                        MethodTypeDesc.of(CD_void, OUTPUT, CD_Object),
                        ClassFile.ACC_PUBLIC,
                        this::emitWriteValue)
                    .withMethodBody(
                        "readValue",
                        MethodTypeDesc.of(CD_Object, INPUT),
                        ClassFile.ACC_PUBLIC,
                        this::emitReadValue));
  }

  /** Emits {@code output.writeLong(value.a()); writeNullable(output, codec, value.b()); ...}. */
  private void emitWriteValue(CodeBuilder code) {
    for (int index = 0; index < components.length; index++) {
      ClassDesc type = describeClass(components[index].getType());
      code.aload(1);
      if (!type.isPrimitive()) {
        emitCodecConstant(code, index);
      }
      code.aload(2)
          .checkcast(recordClass)
          .invokevirtual(recordClass, components[index].getName(), MethodTypeDesc.of(type));
      if (type.isPrimitive()) {
        code.invokevirtual(
            OUTPUT, "write" + capitalizeName(type), MethodTypeDesc.of(CD_void, type));
      } else {
        code.invokestatic(
            CODECS, "writeNullable", MethodTypeDesc.of(CD_void, OUTPUT, CODEC, CD_Object));
      }
    }
    code.return_();
  }

  /** Emits {@code return new R(input.readLong(), (B) readNullable(input, codec), ...)}. */
  private void emitReadValue(CodeBuilder code) {
    List<ClassDesc> types =
        Arrays.stream(components).map(component -> describeClass(component.getType())).toList();
    code.new_(recordClass).dup();
    for (int index = 0; index < types.size(); index++) {
      ClassDesc type = types.get(index);
      code.aload(1);
      if (type.isPrimitive()) {
        code.invokevirtual(INPUT, "read" + capitalizeName(type), MethodTypeDesc.of(type));
      } else {
        emitCodecConstant(code, index);
        code.invokestatic(CODECS, "readNullable", MethodTypeDesc.of(CD_Object, INPUT, CODEC))
            .checkcast(type);
      }
    }
    code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private static void emitCodecConstant(CodeBuilder code, int componentIndex) {
    code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CODEC, componentIndex));
  }

  private static String capitalizeName(ClassDesc primitive) {
    String name = primitive.displayName();
    return Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
