<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.bilwater.winnow</groupId>
    <artifactId>winnow-parent</artifactId>
    <version>5.0.0</version>
  </parent>

  <artifactId>winnow-client</artifactId>
  <description>Java client of the HTTP API</description>

  <dependencies>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-protocol</artifactId>
    </dependency>
    <!-- Only the Parquet writer and the conditions are used, so the readers' libraries are excluded. -->
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-formats</artifactId>
      <exclusions>
        <exclusion>
          <groupId>com.github.davidmoten</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.airlift</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.commons</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.brotli</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
