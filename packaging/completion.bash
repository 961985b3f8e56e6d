# Completion of the halyard command, which bash-completion loads on demand.
eval "$(halyard completion bash)"
