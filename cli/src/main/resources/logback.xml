<configuration>
  <include resource="logback-${PENSTOCK_LOG_FORMAT:-text}.xml"/>
  <logger name="dev.penstock" level="${penstock.log.level:-WARN}"/>
  <!-- Ratis warns with a stack trace about every unreachable peer, several times a second. -->
  <logger name="org.apache.ratis" level="${penstock.log.ratisLevel:-ERROR}"/>
  <logger name="org.apache.ratis.server.raftlog" level="WARN"/>
  <!-- The Kafka client warns about each connection attempt. The node's status has the cause. -->
  <logger name="org.apache.kafka" level="${penstock.log.kafkaLevel:-ERROR}"/>
  <!-- It logs an error whenever PollSizeLimit ends a poll. -->
  <logger name="org.apache.kafka.clients.consumer.internals.CompletedFetch" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
