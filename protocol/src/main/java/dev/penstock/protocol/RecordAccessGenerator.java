package dev.penstock.protocol;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Generates the calls of a record's accessors and constructor, as protoc would for its own classes.
 * Method handles are several times slower; see {@code journal/evolvable-formats.md}.
 */
final class RecordAccessGenerator {
  private static final ClassDesc ACCESS = describeClass(RecordAccess.class);
  private static final ClassDesc FIELD = describeClass(FieldBinding.class);
  private static final ClassDesc MESSAGE = describeClass(MessageBinding.class);
  private static final ClassDesc OUTPUT = describeClass(MessageOutput.class);
  private static final ClassDesc STREAM = describeClass(CodedOutputStream.class);
  private static final ClassDesc INPUT = describeClass(CodedInputStream.class);

  private final ClassDesc recordClass;
  private final RecordComponent[] components;
  private final List<ClassDesc> types;
  private final FieldBinding[] fields;

  private RecordAccessGenerator(Class<?> type, FieldBinding[] fields) {
    this.recordClass = describeClass(type);
    this.components = type.getRecordComponents();
    this.types = Arrays.stream(components).map(part -> describeClass(part.getType())).toList();
    this.fields = fields;
  }

  /** {@code fields} has one element for each component of {@code type}. */
  static RecordAccess generateAccess(Class<?> type, FieldBinding[] fields) {
    byte[] classFile =
        new RecordAccessGenerator(type, fields)
            .buildClass(ClassDesc.of(type.getName() + "$Access"));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              classFile, List.of(fields), true, MethodHandles.Lookup.ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(RecordAccess.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot access type=" + type.getName(), e);
    }
  }

  private byte[] buildClass(ClassDesc name) {
    return ClassFile.of()
        .build(
            name,
            builder ->
                builder
                    .withSuperclass(ACCESS)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(0).invokespecial(ACCESS, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "writeFields",
                        MethodTypeDesc.of(CD_void, OUTPUT, STREAM, CD_Object),
                        ClassFile.ACC_PROTECTED,
                        this::emitWriteFields)
                    .withMethodBody(
                        "readFields",
                        MethodTypeDesc.of(CD_Object, MESSAGE, INPUT, CD_int),
                        ClassFile.ACC_PROTECTED,
                        this::emitReadFields));
  }

  /** Emits {@code if (record.a() != 0) stream.writeSInt64(1, record.a()); b.writeField(...);}. */
  private void emitWriteFields(CodeBuilder code) {
    for (int index = 0; index < fields.length; index++) {
      ClassDesc type = types.get(index);
      if (!type.isPrimitive()) {
        emitFieldConstant(code, index).aload(1);
        emitGetter(code, index)
            .invokevirtual(FIELD, "writeField", MethodTypeDesc.of(CD_void, OUTPUT, CD_Object));
        continue;
      }
      Label next = code.newLabel();
      if (TypeKind.from(type) != TypeKind.DOUBLE) {
        emitGetter(code, index);
        if (type.equals(CD_long)) {
          code.lconst_0().lcmp();
        }
        code.ifeq(next);
      }
      code.aload(2).loadConstant(fields[index].element.number);
      emitGetter(code, index)
          .invokevirtual(
              STREAM, "write" + getMethodSuffix(index), MethodTypeDesc.of(CD_void, CD_int, type))
          .labelBinding(next);
    }
    code.return_();
  }

  /** Emits a loop that switches on each tag and fills one variable per component. */
  private void emitReadFields(CodeBuilder code) {
    int[] slots = new int[fields.length];
    Label[] targets = new Label[fields.length];
    List<SwitchCase> cases = new ArrayList<>();
    for (int index = 0; index < fields.length; index++) {
      TypeKind kind = TypeKind.from(types.get(index)).asLoadable();
      slots[index] = code.allocateLocal(kind);
      switch (kind) {
        case LONG -> code.lconst_0();
        case DOUBLE -> code.dconst_0();
        case INT -> code.iconst_0();
        default -> code.aconst_null();
      }
      code.storeLocal(kind, slots[index]);
      targets[index] = code.newLabel();
      for (int tag : fields[index].listTags()) {
        cases.add(SwitchCase.of(tag, targets[index]));
      }
    }
    cases.sort(Comparator.comparingInt(SwitchCase::caseValue));
    int tagSlot = code.allocateLocal(TypeKind.INT);
    Label loop = code.newBoundLabel();
    Label otherTag = code.newLabel();
    Label end = code.newLabel();
    code.aload(2).invokevirtual(INPUT, "readTag", MethodTypeDesc.of(CD_int)).istore(tagSlot);
    code.iload(tagSlot).lookupswitch(otherTag, cases);
    for (int index = 0; index < fields.length; index++) {
      code.labelBinding(targets[index]);
      emitReadField(code, index, tagSlot, slots[index]);
      code.goto_(loop);
    }
    code.labelBinding(otherTag).iload(tagSlot).iload(3).if_icmpeq(end);
    code.aload(1).aload(2).iload(tagSlot);
    code.invokevirtual(MESSAGE, "skipField", MethodTypeDesc.of(CD_void, INPUT, CD_int)).goto_(loop);
    emitConstructor(code.labelBinding(end), slots);
  }

  private void emitReadField(CodeBuilder code, int index, int tagSlot, int slot) {
    ClassDesc type = types.get(index);
    if (type.isPrimitive()) {
      code.aload(2).invokevirtual(INPUT, "read" + getMethodSuffix(index), MethodTypeDesc.of(type));
    } else {
      emitFieldConstant(code, index).aload(2).iload(tagSlot).aload(slot);
      code.invokevirtual(
          FIELD, "readOccurrence", MethodTypeDesc.of(CD_Object, INPUT, CD_int, CD_Object));
    }
    code.storeLocal(TypeKind.from(type), slot);
  }

  private void emitConstructor(CodeBuilder code, int[] slots) {
    code.new_(recordClass).dup();
    for (int index = 0; index < fields.length; index++) {
      ClassDesc type = types.get(index);
      if (type.isPrimitive()) {
        code.loadLocal(TypeKind.from(type), slots[index]);
      } else {
        emitFieldConstant(code, index).aload(slots[index]);
        code.invokevirtual(FIELD, "finishValue", MethodTypeDesc.of(CD_Object, CD_Object));
        code.checkcast(type);
      }
    }
    code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private CodeBuilder emitGetter(CodeBuilder code, int index) {
    return code.aload(3)
        .checkcast(recordClass)
        .invokevirtual(
            recordClass, components[index].getName(), MethodTypeDesc.of(types.get(index)));
  }

  /** Returns the name of the field's type in the streams' methods, such as {@code SInt64}. */
  private String getMethodSuffix(int index) {
    return Names.toMethodSuffix(fields[index].element.field.getType());
  }

  private static CodeBuilder emitFieldConstant(CodeBuilder code, int index) {
    return code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, FIELD, index));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
