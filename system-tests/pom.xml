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

  <artifactId>winnow-system-tests</artifactId>
  <description>Fault injection, and tests of whole clusters of processes</description>

  <dependencies>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-formats</artifactId>
    </dependency>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-mock-s3</artifactId>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.4.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The *IT tests run bin/winnow and the archive, so they follow packaging. -->
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <!-- Each class runs its own cluster, so one per 8 cores. -->
          <forkCount>0.125C</forkCount>
          <argLine>--enable-native-access=ALL-UNNAMED</argLine>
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
