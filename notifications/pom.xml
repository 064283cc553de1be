<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.homeward</groupId>
    <artifactId>homeward</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>homeward-notifications</artifactId>
  <description>Sends events to webhooks and to Kafka</description>
  <dependencies>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-s3</artifactId>
    </dependency>
    <dependency>
      <groupId>io.homeward</groupId>
      <artifactId>homeward-shard-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
      <version>${kafka.version}</version>
    </dependency>
  </dependencies>
</project>
