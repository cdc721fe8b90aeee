// Answers each line of its input after a timer and some work on another thread, and counts its signals.
const crypto = require("crypto"), readline = require("readline"), {promisify} = require("util");
const sleep = promisify(setTimeout);
let signals = 0, ticks = 0;
process.on("SIGUSR2", () => signals++);
const ticker = setInterval(() => ticks++, 1);
console.log(process.pid);
(async () => {
  let digest = Buffer.alloc(1);
  for await (const line of readline.createInterface({input: process.stdin})) {
    for (const seen = ticks; ticks < seen + 3;) await sleep(2);
    digest = await promisify(crypto.pbkdf2)(line, digest, 5000, 16, "sha256");
    console.log(line, digest.toString("hex"));
  }
  while (signals < process.argv[2]) await sleep(5);
  console.log("signals too many:", signals - process.argv[2]);
  clearInterval(ticker);
})();
