<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.penstock</groupId>
    <artifactId>penstock</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>penstock-protocol</artifactId>
  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>
  <build>
    <resources>
      <resource>
        <directory>${project.build.directory}/descriptors</directory>
        <targetPath>dev/penstock/protocol</targetPath>
      </resource>
    </resources>
    <plugins>
      <!-- Compiles the schemas to descriptors. Java records take the role of generated classes. -->
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <javaEnabled>false</javaEnabled>
          <ignoreProjectDependencies>true</ignoreProjectDependencies>
          <incrementalCompilation>false</incrementalCompilation>
          <registerAsCompilationRoot>false</registerAsCompilationRoot>
          <outputDescriptorFile>${project.build.directory}/descriptors/schemas.binpb</outputDescriptorFile>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <!-- protoc runs in every build. An unchanged result must not recompile the other modules. -->
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
        <configuration>
          <changeDetection>content</changeDetection>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
