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

  <artifactId>winnow-simulation</artifactId>
  <description>A seeded runtime with simulated threads, disks and network, and tests of real nodes on it</description>

  <dependencies>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-server</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-algorithms</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.bilwater.winnow</groupId>
      <artifactId>winnow-mock-s3</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- At its limit of direct memory the JDK sleeps in real time. SimulatedThread explains the last two options. -->
          <argLine>-Xmx2g -XX:MaxDirectMemorySize=64g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow --add-opens java.base/java.lang=ALL-UNNAMED -Djdk.trackAllThreads=false</argLine>
          <systemPropertyVariables>
            <org.slf4j.simpleLogger.defaultLogLevel>error</org.slf4j.simpleLogger.defaultLogLevel>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
