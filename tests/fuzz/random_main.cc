// Stands in for libFuzzer, with the same few thousand inputs each time.
#include <cstdint>
#include <random>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

int main() {
  std::mt19937 random(1);
  for (int run = 0; run < 3000; ++run) {
    std::vector<uint8_t> input(random() % 1000);
    for (uint8_t& byte : input) byte = random() % (run % 2 ? 256 : 9);  // small numbers get further
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
