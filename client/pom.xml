<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.edgebid</groupId>
    <artifactId>edgebid</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>edgebid-client</artifactId>
  <description>Java client that fails over between the nodes of a site.</description>

  <dependencies>
    <dependency>
      <groupId>io.edgebid</groupId>
      <artifactId>edgebid-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Every lookup must reach the tests' mock resolver. -->
          <systemPropertyVariables>
            <java.security.properties>${project.build.testOutputDirectory}/no-dns-cache.security</java.security.properties>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
