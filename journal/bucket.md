# The bucket
