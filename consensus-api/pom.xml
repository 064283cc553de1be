<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.homeward</groupId>
    <artifactId>homeward</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>homeward-consensus-api</artifactId>
  <description>The contract between replicated state machines and their consensus groups</description>
  <dependencies>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-common</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
