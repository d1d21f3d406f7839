package io.edgebid.cli;

import static io.edgebid.testing.Prerequisites.requireProgram;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. */
final class Browser implements AutoCloseable {
    /** Adds an element to any page that parses it as markup, whether in text or in an attribute. */
    static final String MARKUP = "\"'><img src=x onerror=alert(1)>&amp;";

    private final ChromeDriver driver;

    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(requireProgram("chromium", "chromium-browser", "google-chrome"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1000",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(requireProgram("chromedriver"))
                        .build(),
                options);
    }

    void openPage(URI url) {
        driver.get(url.toString());
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    void clickButton(String label) throws Exception {
        WebElement button = driver.findElement(By.xpath("//button[.='" + label + "']"));
        CommandProcesses.waitUntil(label + " is enabled", button::isEnabled);
        button.click();
    }

    Actions createActions() {
        return new Actions(driver);
    }

    /** A window cannot be as narrow as a phone. */
    void setViewportWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 1_000, "deviceScaleFactor", 1, "mobile", false));
    }

    boolean isContentTooWide(String selector) {
        return Boolean.TRUE.equals(driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].some(e => e.scrollWidth > e.clientWidth)",
                selector));
    }

    void pressKeys(CharSequence... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    /** Returns only visible text. */
    String getText(String selector) {
        return findElement(selector).getText();
    }

    void waitForText(String selector, String expected) throws Exception {
        CommandProcesses.waitUntil(
                selector + " shows " + expected, () -> getText(selector).contains(expected));
    }

    /** Returns the messages since the last call, which include script errors and policy violations. */
    List<String> drainConsole() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    void checkNoErrorOrInjection() {
        assertThat(drainConsole()).isEmpty();
        assertThat(countElements("img")).isZero();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
