# Conversations and KV memory
