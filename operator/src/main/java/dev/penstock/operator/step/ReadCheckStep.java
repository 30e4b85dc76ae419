package dev.penstock.operator.step;

import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Fails a read, before its {@code resample} stores it, if a later expression fails on the read's
 * own fields. The read can then be sent again. A failure that depends on the interval would recur
 * with each later read, so only that interval fails, in the next {@link Stage}.
 *
 * @param trial the stateless steps that follow the {@code resample}
 * @param errorPrefixes the starts of the errors of the expressions that read no interval's field
 */
record ReadCheckStep(Stage trial, List<String> errorPrefixes) implements Step {
  private static final Pattern SEPARATOR = Pattern.compile("\\W+");

  /** Inserts a check after a {@code resample}, if it needs one. Each step has its property. */
  static void insertCheck(List<Step> steps, List<Property> properties) {
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index) instanceof ResampleStep resample) {
        Schema schema = resample.outputSchema();
        Set<String> intervalWords = new HashSet<>();
        for (int field : resample.outputIndexes()) {
          intervalWords.addAll(listWords(schema.getField(field).name()));
        }
        List<String> prefixes = new ArrayList<>();
        int end = index + 1;
        for (int i = end; i < steps.size() && steps.get(i).getStateDeclarations().isEmpty(); i++) {
          end = addPrefixes(properties.get(i), intervalWords, prefixes) ? i + 1 : end;
        }
        if (!prefixes.isEmpty()) {
          steps.add(
              index + 1, new ReadCheckStep(new Stage(steps.subList(index + 1, end)), prefixes));
        }
        return;
      }
    }
  }

  /** Returns whether {@code step} has an expression without any of {@code intervalWords}. */
  private static boolean addPrefixes(
      Property step, Set<String> intervalWords, List<String> prefixes) {
    int formerCount = prefixes.size();
    Property assignments = step.getChild("set");
    if (assignments.isPresent()) {
      List<String> writtenWords = new ArrayList<>();
      for (String name : assignments.getNames()) {
        if (hasAnyWord(assignments.getChild(name).value(), intervalWords)) {
          writtenWords.addAll(listWords(name));
        } else {
          prefixes.add(assignments.getChild(name).path() + ":");
        }
      }
      intervalWords.addAll(writtenWords);
    } else if (!step.getChild("drop").isPresent() && !hasAnyWord(step.value(), intervalWords)) {
      prefixes.add(step.path() + ".");
    } else {
      step.value()
          .at("/lookup/fields")
          .propertyNames()
          .forEach(name -> intervalWords.addAll(listWords(name)));
      step.value()
          .path("explode")
          .forEach(value -> intervalWords.addAll(listWords(value.asString(""))));
    }
    return prefixes.size() > formerCount;
  }

  private static boolean hasAnyWord(JsonNode logic, Set<String> words) {
    return logic.isString()
        ? listWords(logic.asString()).stream().anyMatch(words::contains)
        : logic.valueStream().anyMatch(value -> hasAnyWord(value, words));
  }

  private static List<String> listWords(String text) {
    return SEPARATOR.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    for (Map.Entry<Integer, String> error : trial.findErrors(input).entrySet()) {
      if (errorPrefixes.stream().anyMatch(error.getValue()::startsWith)) {
        attempt.getErrors().putIfAbsent(input.originRows()[error.getKey()], error.getValue());
      }
    }
    return input;
  }
}
