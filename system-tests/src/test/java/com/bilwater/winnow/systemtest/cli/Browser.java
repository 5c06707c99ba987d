package com.bilwater.winnow.systemtest.cli;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium that shows the web page. */
record Browser(ChromeDriver driver) implements AutoCloseable {
  static Optional<Path> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  static Browser startBrowser() {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findProgram("chromium").orElseThrow().toFile());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1300,900");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    File executable = findProgram("chromedriver").orElseThrow().toFile();
    return new Browser(
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(executable).build(), options));
  }

  void signIn(String token) {
    driver.findElement(By.id("token")).clear();
    driver.findElement(By.id("token")).sendKeys(token + "\n");
  }

  /** Returns the value of a JavaScript expression as text. */
  String evaluateScript(String expression) {
    return String.valueOf(driver.executeScript("return " + expression));
  }

  /**
   * Returns the visible text of the first element that matches {@code selector}, with single
   * spaces.
   */
  String getText(String selector) {
    return evaluateScript("document.querySelector('%s')?.innerText ?? ''".formatted(selector))
        .replaceAll("\\s+", " ");
  }

  void waitForText(String selector, String text) throws Exception {
    CommandRunner.waitUntil(() -> getText(selector).contains(text));
  }

  void waitForRefresh() throws Exception {
    String previous = getText("#updated");
    CommandRunner.waitUntil(() -> !getText("#updated").equals(previous));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
