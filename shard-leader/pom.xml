<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.homeward</groupId>
    <artifactId>homeward</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>homeward-shard-leader</artifactId>
  <description>The index role: hosts shards, serves their requests and plans their background work</description>
  <dependencies>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-shard-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-shard-state</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-cluster</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-consensus</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-consensus</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
