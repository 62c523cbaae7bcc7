# Independent check of the operators' features
