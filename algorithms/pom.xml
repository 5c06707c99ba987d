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

  <artifactId>winnow-algorithms</artifactId>
  <description>Planners and tasks for spanning forests, matchings and k-means</description>

  <dependencies>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jgrapht</groupId>
      <artifactId>jgrapht-core</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
