"""The state of the models and their servers, and of the jobs, steps and requests on them."""
