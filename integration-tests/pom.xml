<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.homeward</groupId>
    <artifactId>homeward</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>homeward-integration-tests</artifactId>
  <description>Tests against the multi-process cluster</description>
  <properties>
    <!-- How many test classes run at a time. bin/test scales it to the machine. -->
    <integration.forkCount>1</integration.forkCount>
    <integration.timeout>10m</integration.timeout>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>apache-client</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <forkCount>${integration.forkCount}</forkCount>
          <classesDirectory>${project.build.outputDirectory}</classesDirectory>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <environmentVariables>
            <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
            <!-- The nodes live too briefly to gain from C2, which took a third of their CPU time. -->
            <HOMEWARD_NODE_JAVA_OPTIONS>-XX:TieredStopAtLevel=1 -Dio.netty.leakDetection.level=simple -Dio.netty.leakDetection.samplingInterval=8</HOMEWARD_NODE_JAVA_OPTIONS>
          </environmentVariables>
          <systemPropertyVariables>
            <junit.jupiter.execution.timeout.default>${integration.timeout}</junit.jupiter.execution.timeout.default>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
