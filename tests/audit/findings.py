"""What a judge has found in the records: the promises that were broken, counts, and the worst times."""
import collections


class Findings:
    def __init__(self):
        self.violations, self.seen, self.worst = [], collections.Counter(), collections.defaultdict(float)

    def require(self, holds, promise, text):
        if not holds:
            self.violations.append(f"{promise}: {text}")

    def measure(self, name, seconds):
        self.seen[name] += 1
        self.worst[name] = max(self.worst[name], seconds)

    def summary(self):
        return {"seen": self.seen, "worst_s": {name: round(seconds, 3) for name, seconds in self.worst.items()},
                "violations": self.violations}
