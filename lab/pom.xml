<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgebid</groupId>
    <artifactId>edgebid</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>edgebid-lab</artifactId>
  <description>Scenarios, launcher, load driver, checker and simulator.</description>

  <dependencies>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-install</artifactId>
    </dependency>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-dashboard</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ojalgo</groupId>
      <artifactId>ojalgo</artifactId>
      <version>57.1.0</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../bin</directory>
        <includes>
          <include>*.options</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
