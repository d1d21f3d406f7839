<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgebid</groupId>
    <artifactId>edgebid</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>edgebid-dashboard</artifactId>
  <description>The live city view and the HTML report of a run.</description>

  <dependencies>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
