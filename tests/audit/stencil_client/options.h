// What the stencil client is told on its command line, as NAME=VALUE.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

namespace audit {

class Options {
 public:
  explicit Options(std::span<char*> words) {
    for (const std::string word : words) values_[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }

  // Null if it was not given.
  const char* text(const char* name) const { return values_.contains(name) ? values_.at(name).c_str() : nullptr; }
  int number(const char* name, int otherwise = 0) const { return text(name) ? std::stoi(text(name)) : otherwise; }

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace audit
