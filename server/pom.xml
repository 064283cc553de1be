<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.homeward</groupId>
    <artifactId>homeward</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>homeward-server</artifactId>
  <description>Configuration and wiring of one node</description>
  <dependencies>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-notifications</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-operations</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-shard-leader</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.yaml</groupId>
      <artifactId>snakeyaml</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
