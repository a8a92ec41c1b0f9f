"""Opens a page in Chromium, and obeys one JSON array for each line of input, answering with a line.

["texts", SELECTOR]   the visible text of each element that matches
["open", ADDRESS]
["type", SELECTOR, TEXT]
["screenshot", PATH]
["complaints"]        the browser's errors, among them anything that it was refused or failed to load
"""

import json
import os
import shutil
import sys

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --hide-scrollbars --window-size=1440,1000""".split()

options = webdriver.ChromeOptions()
options.binary_location = shutil.which("chromium")
# Chromium refuses to start as root with its own sandbox on.
for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
    options.add_argument(flag)

with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
    TEXTS = r"return [...document.querySelectorAll(arguments[0])].map(it => it.innerText.replace(/\s+/g, ' '))"
    orders = {
        "open": lambda address: browser.get(address) or [],
        "texts": lambda selector: browser.execute_script(TEXTS, selector),
        "type": lambda selector, text: browser.find_element("css selector", selector).send_keys(text) or [],
        "screenshot": lambda path: [] if browser.save_screenshot(path) else [f"can't write {path}"],
        "complaints": lambda: [entry["message"] for entry in browser.get_log("browser")],
    }
    browser.get(sys.argv[1])
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        print(json.dumps(orders[name](*arguments)), flush=True)
