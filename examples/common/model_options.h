// The part of a command line that says which model to use.
#pragma once

#include "model_file.h"

namespace CLI {
class App;
class Validator;
}  // namespace CLI

namespace seismic {

struct ModelArguments {
  ModelOptions file;
  std::vector<int> size{240, 40, 120};
  std::vector<double> spacing;
  double uniform_speed = 0;
};

CLI::Validator positive();
void add_model_options(CLI::App& app, ModelArguments& given);
// Reads the file, if one was named.
Model make_model(ModelArguments& given, std::vector<std::string>& warnings);

}  // namespace seismic
