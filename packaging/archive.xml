<?xml version="1.0" encoding="UTF-8"?>
<!-- Paths are relative to the cli module. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}/lib</directory>
      <outputDirectory>lib</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../packaging</directory>
      <outputDirectory/>
      <excludes>
        <exclude>archive.xml</exclude>
      </excludes>
    </fileSet>
    <fileSet>
      <directory>..</directory>
      <outputDirectory/>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>bin/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <include>python/**</include>
      </includes>
      <excludes>
        <exclude>**/__pycache__/**</exclude>
        <exclude>python/tests/**</exclude>
      </excludes>
    </fileSet>
  </fileSets>
</assembly>
